# Sound collections were said to have lost their newest backups

**Found by** the tester of retention, in the unreleased fix for [an earlier state that passed for the newest](new-cluster-restores-an-earlier-state.md).

**How it showed.** `backup verify` failed, and the newest state was refused until the next backup, in two cases: after a switchover and back with a paused schedule, and
after a `backup delete` of the newest backup that had to be repeated.

**Cause.** A hold counts as a witness of a time that the collection had, but a standby wrote the time of its keys, which a switchover brings without any backup.
And a deletion left its note last, while the repeat no longer finds the backup that the first attempt has unlisted.

**Fix.** A standby holds from the time to which the collection has led it. One that a switchover has made holds from the source's newest backup until it has followed a later one.
A deletion writes its note before the entry that unlists the backup, or afterwards if the disk is full.

**Cost.** Such a standby reads the log once a minute. If a deletion fails between its note and its entry, the backup stays, and a later loss of it is not noticed.

**Tests.** `SwitchoverTest.thereAndBackWithoutABackupTheCollectionHasLostNothing` and `LostNewestTest.aDeletionThatHadToBeRepeatedIsNoLoss`.
