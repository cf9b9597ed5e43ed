# A replica that waited for room could not leave

**Found by** a tester of [the admission by cost](../cost-of-a-write.md), by reading. No release had it.

**How it showed.** In the simulator, a follower's disk was not full, but had less to spare than a committed `APPEND` writes. The replica applied nothing more, and kept its data after it was moved.

**Cause.** The wait held the replica, which also kept it from being retired, discarded or copied over. And only free bytes could make a disk full.

**Fix.** The wait is a state of its own, in which the replica may be given up. After ten seconds of it the disk counts as full. So `status` warns, history and baselines are let go, and leases and
replicas move away. That is also the way out for a prepare that waits for room which later entries would free.

**Not changed.** A repair still waits for such a replica, since it would have to write the same entries.

**A mixed cluster.** The node reports a full disk in the usual way.

**Test.** `CostlyWritesTest.aReplicaThatWaitsForRoomIsReportedAndCanLeave`.

**Cost.** Meanwhile `status` shows less free space than the disk has, and the node refuses writes that would fit.
