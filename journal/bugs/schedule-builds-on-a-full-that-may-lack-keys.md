# A schedule built on a full that may lack keys

**Found by** the review of 0.5.0's known issues.

**How it showed.** A full of 0.4.0 [could lack the end of a range](../checking-every-promise.md). After an upgrade,
schedules went on from it, and `--keep` deleted older backups in its favour.

**Cause.** Only the writer had been fixed, and a manifest names no release.

**Fix.** 0.4.0 alone saved a configuration without range starts, which gives such a full away. A schedule whose chain
rests on one takes a full at once, and pruning never takes one for a base. Commands by hand were left out at first. Now an
incremental on one is refused, and `backup delete` takes one for a replacement only beside a later sound full, which it reads back.
`backup list` marks it, `verify` names it unless a second reading has proved it, and a restore's job carries a warning.

**Left.** A restore from it still succeeds without the keys (`aFullOfThatVersionRestoresEveryKey`, expected to fail). They were
never written, and nothing in the backup says whether any are missing. Refusing would lock away every sound full of that
version. An earlier chain that runs past it is no cure: the same fault can drop a delete from an incremental of 0.4.0, so where
the two differ, either may be wrong. Those incrementals cannot be told from later ones, but a new full ends their use too.

**Tests.** `ScheduleHoldTest.aChainThatRestsOnAFullWhichMayLackKeysGetsANewFull`,
`anIncrementalByHandDoesNotBuildOnAFullWhichMayLackKeys`, and those of `SafeDeletionTest` that name such a full.

**Cost.** One more full after the upgrade, and older backups stay until that has come of age. Scripts that take
incrementals or delete by hand are refused until there is one.
