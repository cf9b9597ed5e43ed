# A whole backup was deleted as data without a manifest

**Found by** the tester of the collection's log, by reading, and then shown by a test. No release had it.

**How it showed.** A copy took `log/` before a backup completed, and that backup's files afterwards. `backup verify` called it data without
a manifest, for which the manual's remedy is `backup delete --without-manifest`. That erased the newest backup, manifest and all.
A backup that was copied back by hand went the same way.

**Cause.** "Without a manifest" had come to mean "not in the log".

**Fix.** The command refuses an id that has a manifest, unless its deletion has begun, and names `backup reindex`.

**Test.** `CollectionRepairTest.aBackupThatACopiedLogLacksIsNotDeletedAsDataWithoutAManifest`.

**Cost.** If a cluster dies between a manifest and its entry, that backup takes one more step to delete.

**Later.** A restore of such a copy still [took an older state](copy-made-beside-a-backup-restores-an-older-state.md).
