# A passing jump stuck while the node that ran throughout was cut off

**Found by** the tester of membership, disks and clocks, in 0.5.0.

**How it showed.** All wall clocks were a day fast for a minute. Two of three nodes restarted meanwhile, cut off from the
third. Cluster time jumped for good.

**Cause.** No node that answered knew the time, which looked like a start of the whole cluster.

**Fix.** A member [keeps its clock through a restart](one-restart-beside-two-dead-nodes-stops-all-writes.md). While some node is
silent, the wall clocks do not overrule such a clock. Once all have answered, and none has run throughout, they do, so
restarting all nodes still takes up clocks that were set forward.

**Tests.** `WallClockTest.aJumpDoesNotGetInWhileTheNodeThatRunsThroughoutIsCutOff` and `aRestartOfAllNodesTakesUpClocksThatWereSetForward`.

**Cost.** None that was seen.

**Left.** If the two machines reboot, what they see is exactly what they would after a day's outage with the third dead.
They were believed until [a later fix](reboot-beside-a-cut-off-node-believes-a-jump.md).
