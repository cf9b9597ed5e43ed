# A schedule built on a full that may lack keys

**Found by** the review of 0.5.0's known issues.

**How it showed.** A full of 0.4.0 [could lack the end of a range](../checking-every-promise.md). After an upgrade,
schedules went on from it, and `--keep` deleted older backups in its favour.

**Cause.** Only the writer had been fixed, and a manifest names no release.

**Fix.** 0.4.0 alone saved a configuration without range starts, which gives such a full away. A schedule whose chain
rests on one takes a full at once, and pruning never takes one for a base. Commands by hand were left out at first. Now an
incremental on one is refused, and `backup delete` takes one for a replacement only beside a later sound full, which it reads back.
`backup list` marks it, `verify` names it unless a second reading has proved it, and a restore's job carries a warning.

**The restore.** In 0.6.0 a restore from it still succeeded, with a warning. The keys were never written, and nothing in the backup
says whether any are missing. An earlier chain that runs past it is no cure: the same fault can drop a delete from an incremental of
0.4.0, so where the two differ, either may be wrong. Now every restore, standby, `init --restore` and `fingerprint URI` refuses it
without `--accept-incomplete`. A fingerprint counts because it would equal the restored cluster's, and so seem to prove it.

**Incrementals** of 0.4.0 look like later ones, and may follow a sound full: one of 0.3.0, or a later one that was taken `--as-of` an
earlier time. They are in doubt if their cluster's first full is from before 0.5.0, until the first later full was taken
(`IncompleteBackups`). Those of 0.3.0 are known by their lack of a configuration. A new incremental on a full of 0.3.0 would be in doubt
too, so it is no longer taken. A standby that meets a doubtful backup waits, says why, and goes on from the next sound full.

**Left.** A backup that a coordinator of 0.5.0 completed while some node still ran 0.4.0 looks like any other of 0.5.0. Refusing all
of those would lock away a sound release for the minutes of one upgrade.

**No further fix is possible.** Take a cluster whose export dropped a key, and one that never had that key. They leave the same files, so no reader can
supply the key, or refuse the first backup without refusing the second. Only a second reading tells them apart, and `backup verify` compares one where it exists.

**Tests.** `ScheduleHoldTest.aChainThatRestsOnAFullWhichMayLackKeysGetsANewFull`,
`anIncrementalByHandDoesNotBuildOnAFullWhichMayLackKeys`, those of `SafeDeletionTest` that name such a full, `EarlierReleasesTest` and
`IncompleteBackupTest`.

**Cost.** One more full after the upgrade, and older backups stay until that has come of age. Scripts that take
incrementals or delete by hand are refused until there is one.
