# Backups restored half an import after a repair

**Found by** a tester of `range repair`, on real processes.

**How it showed.** The survivor had missed an import, whose rows the repair brought back from the backups. Once the hourly incremental had saved that
period again, a moment inside the import restored 4,000 of 8,000 rows.

**Cause.** A manifest's notes of restores came only from the jobs' rows, and that job's was lost.

**Fix.** A repair's rows already kept the notes of the backups that it read. `ReadTimes` now adds those that no job describes, so it also finds
those of a repair by 0.7.0. Ending the chain instead would have cost a full and a gap.

No format changes. In a mixed cluster, a metadata leader of 0.7.0 still has the bug.

**Test.** `CompletedRestoreInRepairTest.aPeriodThatIsSavedAgainStillHidesTheRowsOfAForgottenRestore`.

**Cost.** A new metadata leader parses the repairs' rows twice.
