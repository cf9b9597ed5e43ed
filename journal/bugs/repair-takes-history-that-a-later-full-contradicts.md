# A repair took history that a later full contradicts

**Found by** reading, and shown by a test that plants an omission in an incremental.

**How it showed.** A span was rebuilt from an old full and its incrementals. A read as of a newer full's time gave an older value than a restore of that time.

**Cause.** [The check of a longer chain](repair-sticks-to-a-damaged-backup.md) compared only its last state, and the key had been overwritten by then.

**Fix.** It also compares the chain with each full that it passes. If one differs, the repair takes the restore's chain. A full that cannot be read is no witness.
An omission that no full shows is in every restore too, as [the known issues](../../docs/known-issues.md) say of merged fulls.

**In a mixed cluster** a builder of 0.7.0 compares nothing.

**Test.** `BackupsInRepairTest.norFromOneThatDiffersOnlyAtTheTimeOfALaterFull`.

**Cost.** A span from the backups alone is read twice more for each full in the retained history. That was not timed.
