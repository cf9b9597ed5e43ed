# Probes for large packets make live nodes seem down

No release had it. It came with [the fix for a node that loses large packets](node-that-loses-large-packets.md).

**Found by** a tester of that fix, on real processes.

**How it showed.** Three nodes had an MTU of 9,000, and all their switch ports got one of 1,500. In both of two runs, `status` called running nodes down.
Once it named two, said that no range had a majority, and offered `range repair --lost` if they were gone for good.
Under the same fault, 0.7.0 called none down. Both builds served almost nothing meanwhile, and no read or write was answered wrongly.

**Cause.** `LargePackets` sent its probes over the connection that carries the node's reports to the metadata leader.
A lost probe blocks that connection until it is opened anew.

**Fix.** Probes have connections of their own. Once a node has probed, that costs one more for each peer.

**Test.** `BadLinksTest.noNodeIsCalledDownWhileAllLoseLargePackets`.
