# After a refused `MULTI`, Lettuce's writes vanished and its reads gave null

**Found by** the second tester of clients, with the real Lettuce and one node cut off for 12 s.

**Cause.** A `MULTI` that the keepers could not note got `UNAVAILABLE`, but stayed open. Lettuce was outside it, and decoded each `QUEUED` as null, for good.

**Fix.** Such a `MULTI` opens nothing. A pipelining client may go on with it all the same, so writes get `UNAVAILABLE` until `MULTI`, `WATCH`, `EXEC` or `DISCARD`, or for a minute. Reads are answered.
Answering `OK` would have begun a transaction that no other node knows of, and closing the connection would have had its rest sent elsewhere.

**Test.** `CutTransactionTest.aRefusedMultiQueuesNothing`.
