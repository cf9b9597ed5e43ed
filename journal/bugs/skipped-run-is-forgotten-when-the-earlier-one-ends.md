# A skipped run was forgotten when the earlier one ended

**Found by** the tester of backups, in 0.5.0.

**How it showed.** A full was skipped because the last still ran. The warning went as soon as that one ended.

**Cause.** Any success cleared it.

**Fix.** The row notes when the run was missed, and only a job that began since then clears it.

**Tests.** `ScheduleHoldTest.aSkippedRunIsReportedUntilALaterOneSucceeds`.

**Cost.** None known.
