# Two wrong clocks of five moved cluster time

**Found by** the tester of membership, disks and clocks, in 0.5.0.

**How it showed.** Five nodes started, two of them a day fast and two of the right ones a little late. Cluster time stayed a
day ahead, and all history expired.

**Cause.** A cold start took the median of the nodes that had answered. The members then corrected that by their own median.

**Fix.** `TimeSurvey` has one measure of the wall clocks, for starts and for jumps: the latest time that a majority of all
nodes have reached, with a silent node counted as far behind. Time that starts too early can
[still be put right](one-slow-clock-sets-cluster-time-back.md). The members' correction applies only if their clocks show the chosen time.

**Test.** `WallClockTest.twoFastClocksOfFiveDoNotSetTheTimeOfAStaggeredStart`.

**Cost.** If half of the nodes or fewer hold every range and start alone, time goes on from the last write until more have started.
