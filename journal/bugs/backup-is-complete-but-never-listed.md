# A backup's job was complete, and the backup was never listed

**Found by** the second tester of backups, before 0.6.0 was released. The fix for backups that are deleted as they publish had
brought it in.

**How it showed.** A job waited at its start for one node's key file, and `backup delete --without-manifest` removed its folder.
The job then succeeded, but a restore gave the backup before it.

**Cause.** The deletion left `ID.erased`, which hides any manifest of that id. A job that prepares writes its mark anew with each
attempt, so it had all its files, and its publisher never looked for that one.

**Fix.** The publisher looks for it before and after the manifest, and the job fails as deleted.

**Test.** `LatePublisherTest.aBackupThatWasDeletedBeforeItsExportDoesNotCountAsComplete`.

**Cost.** Two small reads for each backup and round. Such a job fails only at its end.
