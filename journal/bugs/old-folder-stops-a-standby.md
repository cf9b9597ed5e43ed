# An old backup's unreadable folder stopped a standby

**Found by** the fourth tester of the fixes to backups, before 0.6.0 was released.

**How it showed.** Neither the manifest nor the folder of an old backup could be read. A standby stopped following, although all later backups were sound.

**Cause.** [The fix for an overtaken job](restore-of-the-newest-skips-a-damaged-newer-backup.md) lists such a folder, and its failure ended the search for the next round.

**Fix.** That failure is now a doubt about which backup is the newest. A doubt keeps the keys closed, and lets rounds go on. A restore's refusal names `--as-of`.

**A fix that fell short.** The first left the listing in the choice of a newer full, so the fifth tester of the fixes to backups saw the standby stop there.
Now only a round that may open the keys looks into the folder.

**Tests.** `RestorableTest.anOldFolderThatCannotBeListedIsOnlyADoubt`, `StandbyTest.itGoesOnToANewerFullBesideAnOldFolderThatCannotBeListed`.

**Cost.** None beyond that fix's: `job promote` waits until the folder can be listed, unless it is given `--at-once`.
