# A large old backup with a damaged manifest killed a standby

**Found by** the fourth tester of the fixes to backups, before 0.6.0 was released.

**How it showed.** An old full of 2.5 million files had a damaged manifest. A standby with a heap of 1 GiB stopped following, and then ran out of memory.

**Cause.** [The fix for an overtaken job](restore-of-the-newest-skips-a-damaged-newer-backup.md) lists that folder. The standby gave up after 30 s, and began
another listing beside the first, again and again.

**Fix.** A standby looks into the folder only for a promotion. A second reader waits for the listing that is under way.

**Tests.** `StandbyTest.onlyItsPromotionListsTheFolderOfAnOldDamagedBackup`, `RestorableTest.aSecondReaderWaitsForAListingThatIsUnderWay`.

**Cost.** A promotion still waits for that one listing. A restore of the newest state took 128 s beside the tester's mock of S3.
