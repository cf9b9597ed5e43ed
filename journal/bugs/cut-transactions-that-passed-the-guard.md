# Three cut transactions passed the guard

**Found by** a model that read [the guard](../cut-transactions.md) before its release. In each case an `EXEC` ran without its `WATCH`, and a balance of 150 became 90.

| Trigger | Cause | Fix |
|---|---|---|
| A named user reconnects to a node that cannot vouch for its rights just then. Shown on real nodes | `CLIENT SETINFO` got `UNAVAILABLE`. Libraries ignore that, so the connection never had a guard | `CLIENT` passes, as `MULTI` does |
| A packet of the old connection arrives over 50 ms late | It counted as a sign of life. One retransmission takes Linux at least 200 ms | Only input after 400 ms counts |
| A second `WATCH` is pipelined with the `EXEC`, and all their replies are lost | A repeated transaction was let through if it had any `WATCH` | It must have as many as the first copy |

**Cost.** Beside a transaction that lasts over 50 ms, a new connection's first write can wait up to 350 ms longer.

**Tests.** `SequencerTest.aLibraryCanNameItselfWhileTheNodeCannotVouchForItsUser`; in `CutTransactionTest`, `aPacketThatWasRetransmittedOnTheOldConnectionIsNoSignOfLife` and `norWhenItIsSentAgainWithItsExec`.
