# A repair beside a node of 0.7.0 suspended nobody

**Found by** a tester of the fixes to `range repair`, on real processes.

**How it showed.** Halfway through an upgrade, two nodes missed a revocation, and the other two were destroyed. The plan of an upgraded node said
that named users would be suspended. After the repair, the revoked user wrote through that node.

**Cause.** The node with the newest replica rebuilds the metadata group, and that one ran 0.7.0. Only the manual said to upgrade it first.

**Fix.** Each remaining node tells its release. If the group is lost and one of them is older, the repair is refused before the ban, and names it.
Every node counts, since any may come to lead, and a leader of 0.7.0 would prune for unconfirmed schedules.

**In a mixed cluster** a node of 0.7.0 that takes the command itself checks nothing. Its plan promises no suspension either.

**Test.** `RefusedRefoundingTest.aSurvivorThatWouldSuspendNobodyMustBeUpgradedFirst`.

**Cost.** The remaining nodes must be restarted on this release during the outage.
