# A cron range that wrapped ran only on its first value

**Found by** the tester of what the code assumes of the outside, in 0.5.0.

**How it showed.** `NOV-FEB` and `25-5` were accepted, but most of their backups never fell due.

**Cause.** The cron library takes such a range of days or months for its first value.

**Fix.** `Timetable` cuts the range in two. One that also has a step is refused.

**Tests.** `TimetableTest`.

**Cost.** Schedules that have such a range now run on all of its days.
