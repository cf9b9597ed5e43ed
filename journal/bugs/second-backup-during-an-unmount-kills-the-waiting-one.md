# A second backup during an unmount failed the waiting one

**Found by** the second tester of the operator's tools, before 0.6.0 was released. The fix for backups that lose their folder
had brought it in.

**How it showed.** A backup by hand waited for its unmounted share. Another `backup create` began a stray collection under the
mount point, and the first job failed as deleted. Its files were never swept.

**Cause.** A job tells a stray collection from its own by the collection's id, and only a schedule's jobs had one. The sweep
after a cancelled job did not look at the id either.

**Fix.** A backup's plan keeps the id that it claimed, and both the job and its sweep wait for that collection. The id is not in
the order, because a repeated request finds its job by an equal order.

**Tests.** `ScheduleHoldTest.aBackupByHandWaitsForItsShareThoughAnotherStartsUnderTheMountPoint` and
`theFilesOfABackupThatWasCancelledDuringAnUnmountGoOnceItsShareIsBack`.

**Cost.** A backup by hand whose collection was replaced on purpose waits until it is cancelled.
