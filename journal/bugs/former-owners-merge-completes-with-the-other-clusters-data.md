# A former owner's merge completed with the other cluster's data

**Found by** a tester of collections, on real processes.

**How it showed.** Another cluster took the collection over, with history, while a schedule merged. The former owner's job ended as
complete. Its full had none of its 100 keys, and all 7 of the new owner's.

**Cause.** The first attempt was rightly rejected, and the job planned again. The task named only a time, so it merged whoever owned the
collection by then. `backup merge` did the same when it tried again after an outage.

**Fix.** The task names its cluster, and is refused unless that is the owner. The command keeps the cluster of its first attempt.

**A mixed cluster.** A node or worker of 0.7.0 ignores the name, and no upgrade gate covers workers. So the answer names the cluster too. If
it does not, the leader reads the plan or manifest itself before any slice is given out. A leader of 0.7.0 still has the bug.

**Test.** `MergingScheduleTest` and `MergeTest`.

**Cost.** A few reads for each plan that 0.7.0 makes.
