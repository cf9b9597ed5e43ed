# Raising `history.max-hold` did not extend a schedule's hold

**Found by** the tester of backups, in 0.5.0.

**How it showed.** A paused schedule's hold ended after the old value, and its unsaved history was collected.

**Cause.** The expiry was worked out once, when the last incremental ended.

**Fix.** `HeldHistory` derives the hold from the schedule's row, today's settings and the disks. No event sets or ends
one. If it does run out, `status` names the gap.

**Tests.** `ScheduleHoldTest.raisingMaxHoldExtendsTheHoldOfAPausedSchedule`,
`aGapThatMaxHoldOpensIsNamedBeforeAndAfterTheNextFull`.

**Cost.** A coordinator of 0.5.0 drops the row's new fields. The hold then counts from the end of the last backup.
