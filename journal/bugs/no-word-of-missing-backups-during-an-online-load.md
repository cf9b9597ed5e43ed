# `status` did not say that a cluster which was still loading had no backups

**Found by** reading the places that take a restore of all keys to be closed until it is complete.

**How it showed.** A cluster from `init --restore --online` took writes for the hours of its load. If its source had left it no schedule, `status` and the alert said nothing until the load had ended.

**Cause.** "It was restored, and has no schedule" looked only at complete jobs.

**Fix.** An online restore counts from the moment at which its cluster serves.

**A mixed cluster.** No format changes.

**Test.** `OnlineRestoreTest.statusSaysThatTheNewWritesHaveNoBackupWhileTheLoadRuns`.

**Cost.** None.
