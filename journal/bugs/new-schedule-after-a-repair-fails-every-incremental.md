# A new schedule failed every incremental after a repair

**Found by** a tester of `range repair`, on real processes.

**How it showed.** A backup by hand lay inside the window. A new schedule in that collection failed every run with "Take a full backup", and took none.

**Cause.** The survey called the backup followable, and the job did not.

**Fix.** That of [the schedule that followed such a backup](new-schedule-follows-a-backup-with-lost-writes.md), also in a mixed cluster.

**Test.** `BackupsInRepairTest.aNewScheduleTakesAFullAndThenIncrementalsAfterABackupWithLostWrites`.

**Cost.** None of its own.
