# `status` did not say that a cluster which was still loading had no backups

**Found by** reading the places that take a restore of all keys to be closed until it is complete.

**How it showed.** A cluster from `init --restore --online` took writes for the hours of its load. If its source had left it no schedule, `status` and the alert said nothing until the load had ended.
Nor did they after a take-over that came too late to borrow a full, since the history from the birth on was gone. That schedule saves nothing until the load and then a full have ended. A run on a real node with a short retention showed this.

**Cause.** "It was restored, and has no schedule" looked only at complete jobs.

**Fix.** An online restore counts from the moment at which its cluster serves. While it loads, so do schedules of which none has a backup.

**A mixed cluster.** No format changes.

**Test.** `OnlineRestoreTest.statusSaysThatTheNewWritesHaveNoBackupWhileTheLoadRuns`, and the one after it.

**Cost.** None.
