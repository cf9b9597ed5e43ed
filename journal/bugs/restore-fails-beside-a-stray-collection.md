# A restore failed beside a stray collection

**Found by** the second tester of backups.

**How it showed.** A restore waited for its unmounted share. A backup by hand began a collection under the mount point, and the
restore failed for a missing file and lost its work.

**Cause.** An absence counted wherever some collection could be seen. Only backups knew the id of theirs.

**Fix.** A restore's plan keeps the id too. If reading is refused, and the id differed just before or after that, the node waits (`Strays`). At first
it waited on the id alone. The second tester of the fixes to backups showed that a lost identity, written again, then stopped a restore whose files were all there.

**Tests.** `ScheduleHoldTest.soDoesARestore` and `aRestoreGoesOnOnceItsCollectionsLostIdentityIsWrittenAgain`.

**Cost.** Two small reads for each assignment. A restore whose collection was replaced on purpose waits until it is cancelled.
