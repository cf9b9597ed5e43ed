# Continuous backup stalls after an import

**Open.** **Found by** a tester of imports and restores, on real processes of 0.7.0.

**How it showed.** 150 MB were imported with `export.rate` at 5 MiB. The lag was 2 s during the import, and then climbed to 33 s.

**Cause,** from reading the code. `RoundExport.toRead` puts the whole import into the first round after it, and
`ContinuousBackup.advance` starts no other meanwhile. Restores and rollbacks take the same path. No fix has been made.

**Test.** `ImportTest.continuousBackupOfOtherKeysGoesOnAfterIt` is expected to fail.
