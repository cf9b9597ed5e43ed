# A pipelined `GET` misses its own write when rights change

**Found by** a tester of the clients, on real processes of 0d136f31.

**How it showed.** A named user pipelined `INCR` and `GET` of one key, and `user set` took away its right to write. A `GET` then gave
137,345 after an `INCR` on the same connection had answered 137,907.

**Cause.** A waiting read gives up its place to the next write of its key, and is answered from just before that write.
If the write got `NOPERM`, the read was sent at once for the newest value, beside the earlier and later writes that were in flight.

**Fix.** A read keeps its place before a write that the user may not do. If the right goes in the moment between, the read gets `UNAVAILABLE`,
as after any other failure of that write. The special case is gone. Deleting it alone would have failed every read that waits before a forbidden write.

**A mixed cluster.** Gateways of 0.7.0 keep the bug.

**Tests.** `SequencerTest.aReadSeesJustTheEarlierWritesWhileTheRightToWriteComesAndGoes` and the one after it.

**Cost.** One more check of rights for a named user's write that passes a read.
