# A restore has no hold in its first step

**Found by** the tester of old leads. It had been suspected in 0.5.0.

**How it shows.** Another cluster restores a moment that passes the source's `--keep` while the job still prepares. The source prunes that backup, and the restore
fails cleanly. Nothing within `--keep` is lost.

**Cause.** `RestoreHolds` goes by the job's plan, which is committed only at the end of that step.

**Not fixed.** No fix was tried. The step could write the hold as soon as it has chosen its chain. Each refusal and each cancel in that step would then have to release it,
also after a change of coordinator and behind a write that is still on its way. Otherwise a refused restore keeps `backup delete` waiting for a day.
A short-lived hold would bound that, but the step would still have to wait for its write. Today a restore never waits for a write to its collection, which in a disaster may hang.

**Test.** `RestoreResourcesTest.itHoldsItsBackupBeforeItReadsAnyOfIt`, as a known issue.
