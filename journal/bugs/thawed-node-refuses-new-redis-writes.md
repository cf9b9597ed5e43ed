# A node that had been frozen refused new Redis writes

**Found by** the record of the third tester of the record, in its profile `minority`, before 0.6.0 was released.

**How it showed.** A node was frozen for 24 s. In the two seconds after its thaw, it refused 44 writes with `UNAVAILABLE`, although their clients had just sent them.

**Cause.** [The fix for writes that land after a freeze](closed-connections-write-lands-after-a-freeze.md) dates all that a node reads in those seconds from the start of the freeze.

**Fix.** A TLS client can send no command before the node has answered its greeting. So nothing on such a connection counts as older than the moment when the node accepted it.

**Tests.** `GatewayTlsTest.aWriteAfterAFreezeIsNoOlderThanItsHandshake`.

**Still open** for plain connections, and for those that were open before the freeze: `LoopStallsTest.aCommandThatIsSentAfterTheThawIsNew`.
With the fix, the same run still failed, with 19 refusals in place of 43. The record shows one connection that outlasted the freeze, and 16 writes that succeeded in those seconds.
One design held their commands until the socket had been silent for a second, and then took the client to be there. It was not built.
A client whose close was lost is silent too, so it would have traded a refusal for a write that lands late.

No rule can spare them all. A frozen machine takes no packets, so an old command may first arrive after the thaw, when its client's kernel sends it again. The node then
sees the same bytes at the same moment as for a new command. It must refuse both or apply both, and only the refusal loses nothing.

**Cost.** None.
