# One failed incremental let the schedule's history go

**Found by** the tester of leads on backups, in 0.5.0.

**How it showed.** An incremental lost a file and failed. The time since the last one was collected during the full that
followed, and could never be restored.

**Cause.** One flag of the schedule meant both "holds history" and "needs no full", and every failure cleared it.

**Fix.** `HeldHistory` derives the hold from the schedule's row, today's settings and the disks. No event sets or ends
one. After each run, trouble and change of leader, `Surveys` reads the collection and corrects the row. So the next
incremental starts where the failed one did.

**Tests.** `ScheduleHoldTest`. `ContinuousScenario` now excuses a gap only after a deletion.

**Cost.** Each survey reads the collection's manifests. A schedule whose runs keep failing holds history up to
`history.max-hold`.
