# One slow clock of three set cluster time back

**Found by** the tester of membership, disks and clocks, in 0.5.0.

**How it showed.** Three nodes started after 40 s off, one a year slow and one of the others late. Cluster time lagged by the
outage for ten minutes, so a read as of a time of day showed a later write.

**Cause.** Of two clocks that disagree, the earlier must be taken. But the start was over with the first timeline, and the
third clock's word then had to pass the probation of a jump.

**Fix.** A start is provisional until a majority of all wall clocks agree, all nodes have answered, or ten minutes have
passed. Until then time jumps to a majority's clocks at once. Each node knows whether the time is settled, and learns that
from the others after a restart, so a rolling restart does not look like a start.

**Tests.** `WallClockTest.oneSlowClockOfThreeHoldsTimeBackOnlyUntilTheThirdNodeHasStarted` and `aJumpSoonAfterARestartOfAllNodesIsOnProbation`.

**A fix that failed.** At first only the node that made the change knew that it had settled the time, and the others found
out by asking. Killing that node just after a cluster was formed then let a jump in. The word now travels with the new timeline.

**An option that lost.** Waiting for clocks that agree helps only if the late node comes within the wait, and stops all
writes meanwhile.

**Cost.** One survey of all nodes for each restart of a node.

**Left.** Writes that are made before a majority's clocks agree are stamped early, by up to the length of the outage. So [times of day in that period are refused](../unsettled-time.md).
