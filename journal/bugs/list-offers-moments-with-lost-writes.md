# The listing offered moments that build on lost writes

**Found by** reading, and shown by a tester of the fixes to schedules, on real processes.

**How it showed.** A schedule of 0.7.0 had [followed a backup with lost writes](new-schedule-follows-a-backup-with-lost-writes.md). After the upgrade, restores
refused the moments up to the next full. `backup list` showed one unbroken period, and `backup verify` named no gap.

**Cause.** The periods were worked out without the notes about lost writes.

**Fix.** Both commands leave out the moments whose shortest chain is spoilt and has no way round.

**An option that lost.** Leaving out whole backups, as for damage. The noted backup's own moments are right, and so are those of a later one beyond the next full.

**A mixed cluster.** Only the command changes.

**Test.** `DamageNotesTest.exactlyTheMomentsThatLostWritesSpareAreOffered`.

**Cost.** One more listing.
