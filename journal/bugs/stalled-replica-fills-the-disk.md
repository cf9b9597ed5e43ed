# A stalled replica's log grows without a limit of its own

**Found by** reading, before 0.6.0 was released.

**How it shows.** One replica has stalled at a bad block, and another is down. The stalled one keeps every later entry, beyond the
log's budget, until the other is back or replaced, or its disk is full.

**Cause.** The log drops only what the store has applied and flushed. The range cannot spare the replica, so it is not copied again.

**Not fixed.** No fix was tried. Dropping the entries, or the replica, would leave confirmed writes on one node. Refusing entries at
a limit would stop the range's writes, and with them the change of members that replaces the dead node.

**Tests.** `StalledMergeTest.theLogOfAStalledReplicaKeepsToItsBudget`, as a known issue.
