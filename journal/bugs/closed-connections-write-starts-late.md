# A pipelined write can start long after its connection was closed

**Found by** the third tester of clients, before 0.6.0 was released.

**How it showed.** With its range down, a client sent `GET k` and `SET k old`, and closed the connection in the ordinary way.
The `SET` landed 32 s later.

**Cause.** An ordinary close looks like a half-close until a reply is sent. The `SET` began when the `GET` timed out, with a
timeout of its own.

**Fix.** Once the input has ended, a write's timeout counts from the last sign of its client (`Presence`), and the write
expires then. A closed socket answers a reply with a reset, so a second send that succeeds a second later shows that the client
was there at the first.

**An option that lost.** Counting from the end of input alone would refuse the tail of a half-closed pipeline that takes over
20 s on a healthy cluster.

**Tests.** `EndedWriteTest.aWriteExpiresOneTimeoutAfterItsCallerMayHaveLeft`, `PresenceTest` and `ClosingTest`.

**What remains.** A write can land for one timeout after [the close, unless the network holds that up](closed-connections-write-lands-after-a-freeze.md). Nothing can recall what a leader has,
and a client that has closed cannot be made to wait.

**Cost.** In a half-closed pipeline, the writes behind a command that takes 20 s get `UNAVAILABLE`.
