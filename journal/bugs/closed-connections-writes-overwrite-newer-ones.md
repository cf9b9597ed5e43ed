# A closed connection's commands overwrote newer writes

**Found by** the tester of suspicions about the edges, in 0.5.0.

**How it showed.** A client pipelined 500 transactions, reset its connection, reconnected and set the key. The old commands
ran on for seconds, and overwrote that.

**Cause.** Nothing told a connection's queue, or the node's own client, that the connection had closed.

**Fix.** The queue starts nothing after the close. The client drops those of the connection's writes that no leader can have
yet.

**Tests.** `ClosingTest.aConnectionThatIsResetStartsNoMoreCommands` and
`EndedWriteTest.aWriteWhoseCallerHasGoneBeforeAnyLeaderTookItIsDropped`.

**What remains.** A write that a leader may already have can still land. Its outcome is `UNKNOWN`, as the manual says.

**Cost.** One check before a write is sent.
