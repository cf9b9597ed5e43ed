# A cron range that wrapped ran only on its first value

**Found by** the tester of what the code assumes of the outside, in 0.5.0.

**How it showed.** `NOV-FEB` and `25-5` were accepted, but most of their backups never fell due.

**Cause.** The cron library takes such a range of days or months for its first value.

**Fix.** `Timetable` lists the range's values.

**A fix that failed.** At first a range that also has a step was refused. The tester of runbooks and upgrades showed that a schedule of
0.5.0 with one then stopped taking backups after the upgrade. The step now counts on through the wrap.
The second tester of backups then showed that a schedule kept the next run that 0.5.0 had worked out, up to a year ahead. Each term
now works it out anew, and takes the earlier one.

**Tests.** `TimetableTest`, and `ScheduleTest.aNextRunThatAnEarlierReleasePutTooLateIsBroughtForward`.

**Cost.** Schedules that have such a range now run on all of its days.
