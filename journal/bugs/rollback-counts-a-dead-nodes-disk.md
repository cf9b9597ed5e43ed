# A rollback counted a dead node's disk, and filled one that was needed

**Found by** the tester of connectors and runbooks, before 0.6.0 was released. [An earlier
fix](rollback-refused-beside-an-almost-full-disk.md) had brought it in.

**How it showed.** Of three nodes one was dead, and one had little room. `restore --replace` was accepted and filled that disk, so other
tenants' writes failed until the job was cancelled.

**Cause.** Two nodes with room were enough, dead or alive, and in a cluster of any size.

**Fix.** For a rollback, a node that is down has no room. The nodes that lack room must be too few to be any range's majority, or all be down.

**A wrong first form.** It refused every rollback while two of four nodes were down, however much room the others had. Seed 700492 of `continuous` showed that.

**Tests.** `RestoreSpaceTest`, `RestoreResourcesTest.aReplacementDoesNotCountOnTheDiskOfANodeThatIsDown` and `twoRoomyDisksOfFiveAreNoMajorityOfEveryRange`.

**A second fix.** The sum of all room was accepted first, as if replicas could lie anywhere. The second tester of the fixes to backups so filled three tight disks of five, and other
tenants' writes were refused for 4 to 7 s. Now each node must have room for its part, which goes by how many of the prefix's ranges it has. That takes
them to be of one size (`aReplacementIsRefusedIfItWouldFillMostDisksThoughOthersHaveRoomToSpare`).

**Cost.** Beside one tight disk, a rollback is refused while another node restarts. The check is made once: a node that dies later is not foreseen.
