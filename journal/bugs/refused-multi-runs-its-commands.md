# A refused `MULTI` runs its commands one by one

**Found by** a tester of the [lease on rights](../rights-as-a-lease.md), on real processes. No release had it.

**How it showed.** A named user pipelined transfers through a node that was cut off for 24 s. As the cut healed, a `MULTI` and a `DECRBY` got
`UNAVAILABLE`, and the `INCRBY` behind them was applied alone. On another connection `EXEC` got `UNAVAILABLE`, and later `GET`s and `SET`s answered `QUEUED`.

**Cause.** Every command needed the lease. Until then, a refusal of `MULTI`, `EXEC` or `DISCARD` for lack of rights had always closed the connection.
Now it stayed open, and its two ends disagreed about whether a transaction had begun.

**Fix.** Those commands and `UNWATCH` need no lease. Each queued command still does, and its refusal aborts the transaction. So do the reads and the write beneath `EXEC`.

Closing the connection was not tried: some libraries send the unanswered commands again on a new one, which would lack the `MULTI`.

**A mixed cluster.** Nodes of 0.7.0 have no lease.

**Test.** `SequencerTest.aTransactionIsWholeAndEndsWhicheverOfItsCommandsMeetLapsedRights`.

**Cost.** A transaction that touches no key, and was queued under the lease, is answered after it has lapsed.

**Wrong guesses.** Pauses of 17 s and cuts of 18 s tore no transfer. The clients were probably still waiting for an earlier `EXEC`.
