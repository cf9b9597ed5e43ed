# A continuous backup went on over a damaged manifest

**Found by** the tester of backups, in 0.5.0.

**How it showed.** The manifest of the schedule's full was damaged. Rounds were still listed, the lag showed 3 s, no
full followed, and nothing could be restored.

**Cause.** Rounds checked their chain against manifests that they remembered, and each saved round counted as progress.

**Fix.** Each fold reads the chain's manifests again. After each run, trouble and change of leader, `Surveys` reads the
collection and corrects the row. The lag is the age of what it finds restorable, and a full follows.

**Tests.** `ScheduleHoldTest.roundsOverADamagedManifestStopCountingAndAFullFollows`, `SafeDeletionTest`.

**Cost.** One read of each manifest in the chain at each fold. Damage shows only by the next fold or incremental: within
about two minutes under hourly incrementals.
