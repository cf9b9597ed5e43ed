# A new schedule did not follow the backups that were there

**Found by** the second tester of the record, who followed the steps of the operations guide. The tester of runbooks saw the
same gap after a schedule was dropped and created again.

**How it showed.** A full by hand was followed by `schedule create --incremental`. The schedule's first run was another full, and
held no history before it. With a retention below two periods, the time since the first full could never be restored.

**Cause.** A schedule read its collection only once it had had a success of its own.

**Fix.** A new schedule with incrementals reads it at once. If an incremental can follow what is there, it holds the history from
that end, and goes on from it. A continuous one still takes a full at once, and its rounds go on beside that.

**Tests.** `ScheduleHoldTest.aNewScheduleFollowsAFreshBackupByHand` and `aContinuousScheduleThatIsDroppedAndCreatedAgainLeavesNoGap`.

**Cost.** Until its first run, `schedule list` gives the time of that backup as its last success.
