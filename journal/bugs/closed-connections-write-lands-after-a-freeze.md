# A closed connection's write landed when its frozen node came back

**Found by** the third tester of the record, before 0.6.0 was released.

**How it showed.** A node was frozen. A client sent `SET k old`, gave up and closed the connection. It waited 35 s, and set the key through
another node. When the first node thawed, `old` overwrote that.

**Cause.** The command and the close waited in the kernel. The node counted the write's timeout from when it noticed the close.

**Fix.** Each of the gateway's loops notices when it has stood still for a second or more (`LoopStalls`). For its next two seconds of running,
a write's timeout, and a close, count from the start of that stall. For a connection that it reads then, that holds until a reply has drawn no reset for a second.
Without this, the third tester of the fixes to the core had a write land that started four seconds after the thaw, with its close hidden behind a long pipeline.

**A fix that failed.** The first asked the kernel whether the connection had ended, and when (`TCP_INFO`). The second tester of the fixes to clients
sent 900 KB. The frozen node's socket took only a part, so the close waited in the client's kernel, and came as new after the thaw.

**Tests.** `ClosingTest.theTimeoutRunsFromACloseThatAFrozenNodeNoticesLate` and `soItDoesIfTheFrozenNodesSocketTookOnlyAPartOfTheWrite`, `andIfTheWriteStartsLongAfterTheThawButBeforeAnyReply`, `PresenceTest` and `LoopStallsTest`.

**No fix is possible for a plain command.** The network or a proxy may hold the command and the close. A client whose frozen machine took nothing at all may send them again a minute after the thaw. A Redis
command carries no time. So the node gets the very bytes that a client would send now, and that client's write must be applied. Closing
connections that miss keep-alive probes for 10 s would cover a cut, but no proxy. It would also break every idle connection in a short
outage, which makes [some libraries repeat commands](graceful-stop-leaves-applied-commands-unanswered.md). Since 0.7.0 a write can carry [a deadline](../write-deadlines.md), which `PaymentTest` tries against a held-up command, and the guarantees list the rest as an assumption.

**Cost.** After a freeze of about 20 s or more, a node refuses its Redis clients' writes with `UNAVAILABLE` for about two seconds, also those of clients that still wait. [New TLS connections are spared](thawed-node-refuses-new-redis-writes.md).
