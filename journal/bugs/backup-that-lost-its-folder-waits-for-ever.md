# A backup that had lost its folder waited for ever

**Found by** the tester of backups, in 0.5.0.

**How it showed.** `backup delete --without-manifest` erased a running backup. Its job waited and held history, and its
schedule skipped every later run.

**Cause.** To a node, a deleted folder looks like a share that is not mounted.

**Fix.** While an export is held up, the coordinator looks every five seconds. If the mark is gone from a collection
that is still there, the job fails.

**Tests.** `ScheduleHoldTest.aBackupWhoseFolderWasDeletedFails`.

**Cost.** None known.
