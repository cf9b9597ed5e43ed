# Continuous backup stalls after an import

**Open.** **Found by** a tester of imports and restores, on real processes of 0.7.0.

**How it showed.** 150 MB were imported with `export.rate` at 5 MiB. The lag was 2 s during the import, and then climbed to 33 s.

**Cause,** from reading the code. `RoundExport.toRead` puts the whole import into the first round after it, and
`ContinuousBackup.advance` starts no other meanwhile. Restores and rollbacks take the same path.

**Tried.** Rounds and incrementals saved a load's rows as they came, and none reached back. The lag stayed in the test, whose import is faster than `export.rate`.
And four tests found wrong backups: a full that is taken during the load lacks its early rows, and nothing takes a cancelled job's rows out of a backup again.

**What is left.** No moment after the keys open can be restored before all their rows are saved. So either the lag grows, or exports pass `export.rate`, or rows are
saved before the keys open. The last needs a new format for manifests, and keeps the keys closed for as long as the backup takes.

**Test.** `ImportTest.continuousBackupOfOtherKeysGoesOnAfterIt` is expected to fail.
