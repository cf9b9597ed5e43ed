# After fast clocks were set right, a time of day showed and restored an earlier state

**Found by** the tester of upgrades and cluster time. All clocks had been 40 s fast. For 40 s after the correction, the right time of day gave `get --as-of` and `restore --replace` the state of 40 s before.

**Cause.** The unsettled period began at cluster time. The corrected clocks showed times below that, which passed as settled. Backups that were complete by then knew nothing of it.

**Fix.** While most living nodes' clocks are behind, the metadata leader also notes the times that they show. `SavedUnsettled` asks a few later backups, at growing distances, and the newest.

**A first try failed.** Each node began its own doubt at the wall clocks' time. `WallClockTest` showed that one slow clock beside a dead node then unsettles eight hours of sound history,
and a jump to 1970 would have unsettled all of it for good. So only a majority of all living nodes counts, and the times shown are a period of their own.

The tester of this fix found that a restore asked only the collection, which has the period only after the next backup. For its own backups, the cluster adds its own periods.

**Cost.** A command that reads a collection by a time of day opens up to five more chains.

**Left.** Times from before the correction are off by as much as the clocks were, which nothing records. If the clocks are set right while the cluster is stopped, the times that they show during that stop
are not noted, since cluster time does not run then. Nor does a command without a cluster know of a period before the next backup.

**Test.** `UnsettledTimeTest`.
