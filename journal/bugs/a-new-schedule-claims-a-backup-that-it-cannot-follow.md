# A new schedule claimed a backup that it could not follow

**Found by** seed 133 of the scenario `collection`. The tree had moved on, so a directed test stands in for it.

**How it showed.** A new schedule gave an operator's full as its last success, and then left a gap after it. `status` blamed `history.max-hold` or a full disk.

**Cause.** A new schedule follows the backups that are there, if their history is retained. It read the oldest retained time before it read the collection,
and holds nothing until it has a backup. A new coordinator moved that time meanwhile. A slow destination does the same.

**Fix.** The schedule looks again as it adopts the backup, in the same turn as it places its hold. If the history has gone, it reads the collection anew, and
otherwise begins with a full, as it would have a moment later.

**Test.** `SchedulePolicyTest.aNewScheduleDoesNotClaimABackupWhoseHistoryWentWhileItLooked`.
