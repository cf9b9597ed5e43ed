# A third standby is left behind once its source's last backups are gone

**Found by** reading the hand-over to a successor beside pruning. It is open.

**How it shows.** A standby is away during a switchover or failover, for longer than its hold and `--keep`. It then waits for good, and `status` says that the collection has no backups of its source. Without a take-over it would go on from a later full.

**Cause.** It crosses only where its keys are the successor's at its birth, and nothing leads it there any more.

**Why it stays.** It could compare its keys with the successor's full. But the job's source would have to change with the end of that round, and stay if the round is undone. Otherwise `job promote --at-once` would open one cluster's keys under the other's name, and a borrowed full would repeat that error.

**Test.** `InheritedPruningTest.aThirdStandbyWhoseHoldHasEndedGoesOnFromTheSuccessorsFull`, expected to fail.
