# A schedule built on a full that may lack keys

**Found by** the review of 0.5.0's known issues.

**How it showed.** A full of 0.4.0 [could lack the end of a range](../checking-every-promise.md). After an upgrade,
schedules went on from it, and `--keep` deleted older backups in its favour.

**Cause.** Only the writer had been fixed, and a manifest names no release.

**Fix.** 0.4.0 alone saved a configuration without range starts, which gives such a full away. A schedule whose chain
rests on one takes a full at once, and pruning never takes one for a base. The keys that it lacks cannot be brought
back, so a restore from it still succeeds without them.

**Tests.** `ScheduleHoldTest.aChainThatRestsOnAFullWhichMayLackKeysGetsANewFull`,
`SafeDeletionTest.aFullThatMayLackKeysReplacesNothing`.

**Cost.** One more full after the upgrade, and older backups stay until that has come of age.
