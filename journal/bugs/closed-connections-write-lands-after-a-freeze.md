# A closed connection's write landed when its frozen node came back

**Found by** the third tester of the record, before 0.6.0 was released.

**How it showed.** A node was frozen. A client sent `SET k old`, gave up and closed the connection. It waited 35 s, and set the key through
another node. When the first node thawed, `old` overwrote that.

**Cause.** The command and the close waited in the kernel. The node counted the write's timeout from when it noticed the close.

**Fix.** Before it starts a write, the node asks the kernel whether the connection has ended, and when (`TCP_INFO`). It asks at most ten
times a second for each connection.

**An option that lost.** Dating all input from the start of a stall would refuse the writes of clients that still wait, and miss
connections that the kernel accepted meanwhile.

**Tests.** `ClosingTest.theTimeoutRunsFromACloseThatAFrozenNodeNoticesLate`.

**Still open: no fix is possible.** The network or a proxy may hold the command and the close, and so may a machine that is frozen with its kernel. A Redis
command carries no time. So the node gets the very bytes that a client would send now, and that client's write must be applied. Closing
connections that miss keep-alive probes for 10 s would cover a cut, but no proxy. It would also break every idle connection in a short
outage, which makes [some libraries repeat commands](graceful-stop-leaves-applied-commands-unanswered.md). `ClosingTest` has this as a known issue.

**Cost.** One system call for each write on a connection that writes less than ten times a second. The NIO transport, off Linux, cannot ask.
