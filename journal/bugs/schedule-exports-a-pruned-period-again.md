# A schedule exported a pruned period again

**Found by** a tester of the fixes to collections, on real processes. 0.7.0 does not have it.

**How it showed.** With a `--keep` below `history.retention`, pruning passed a backup under a legal hold. The next incremental exported everything since that backup again.

**Cause.** A schedule fills every gap whose history is retained, and could not tell those that pruning had made.

**Fix.** A gap that ends before the kept period is neither filled nor named by `status`.

**A mixed cluster.** The metadata leader decides.

**Test.** `RestorePointsTest.aPeriodThatPruningHasGivenUpIsNeitherExportedAgainNorNamed`.

**Cost.** With such a `--keep`, one more reading of the log before and after each job.
