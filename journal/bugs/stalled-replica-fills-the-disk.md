# A stalled replica's log grows without a limit of its own

**Found by** reading, before 0.6.0 was released.

**How it shows.** One replica has stalled at a bad block, and another is down. The stalled one keeps every later entry, beyond the
log's budget, until the other is back or replaced, or its disk is full.

**Cause.** The log drops only what the store has applied and flushed. The range cannot spare the replica, so it is not copied again.

**Fix.** Once its log passes half of the budget, the replica asks for a copy though the range cannot spare it (`Stalls`). The leader
first reads all those keys, since its data will be the only other. The replica gives its data up only for an offer that it can take.

That offer is the leader's [baseline](uncompared-leader-is-copied.md), so the replica still checks the leader's later writes. A baseline does not
help across a merge, and is lost in a restart. The leader is then copied as it is, once its own log has dropped what the absent node lacks.
For that, no range now keeps more than the log's budget for its baseline.

**Where no copy may go,** stalled replicas stop taking writes when their logs are larger than the room that is left. That is so if the leader is damaged too, or if
its log is so much longer that the absent node could still check it. The range then takes no writes until that node is back, and `status` names it.

**Options that lost.**

| Option | Why not |
|---|---|
| Drop the entries | Confirmed writes would be on one node |
| Copy at once, as a stranded replica is | Each bad block would stop the range's writes, and leave one copy, though the absent node is usually back soon |
| Fetch only the damaged key from the leader | It does not help a replica that differs, or one that stalled at a merge. Reasoned |

**In a mixed cluster** nobody asks for such a copy, and only an upgraded node stops at the limit.

**Tests.** `StalledMergeTest`, and the test of a long log in `LatentDamageTest`.

**Open.** Beside a leader whose log has a larger budget, the stalled replica's log still outgrows its own. With budgets of 8 to 1, as in the test that
first showed this bug, `StalledMergeTest.itDoesSoBesideALeaderWithALargerBudget` is expected to fail. No further fix was tried. With no baseline, a shorter log means
refusing writes sooner, keeping confirmed writes on one node, or copying a leader that the absent node could still check. Each costs more than the room does.

**Cost.** The range commits nothing during the copy, and its leader reads it twice.
