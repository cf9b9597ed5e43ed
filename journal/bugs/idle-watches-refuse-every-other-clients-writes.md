# Idle watches got everyone else's larger commands refused

**Found by** the tester of suspicions about the edges, in 0.5.0.

**How it showed.** A few connections of the read role watched many keys and went idle. Every other client's command over 4
KiB got `OVERLOADED`.

**Cause.** All roles shared the budgets for commands, and a watch or an open transaction held its part for ever.

**Fix.** The read role has budgets of its own. A watch or transaction over 4 KiB is given up after 30 s if its budget is over
half full, and its `EXEC` runs nothing.

**Tests.** `GatewayTlsTest.readRoleCannotUseUpTheMemoryOfWriters` and
`HeldCommandsTest.anOldLargeWatchIsGivenUpWhenItsMemoryIsScarce`.

**Failed fix.** The readers' budgets were first added to the commands' share. That left the collector less than its part of
the heap.

**Cost.** The writers' budgets and the number of kept `SCAN` cursors are smaller.
