# A repair gave up a sound survivor after a full

**Found by** seed 20324 of the `free` scenario, which we [first blamed on the checker](checker-expects-history-that-a-repair-gave-up.md). The tester of repairs showed it on real processes.

**How it showed.** A node was stopped, a full was taken, and the two others were lost. The span came from the full alone, and a moment that the survivor had got `TOOOLD`.

**Cause.** Across a gap the backups do not say which keys were deleted, so the builder used the survivor only if incrementals led on from it.

**Fix.** [The survivor is compared with the full](../survivor-beside-a-full.md), and only the gap is closed. The replica check asks for all retained history again.

**Test.** `GapInRepairTest`, `RepairPlanTest`, and `RepairLoadTest` for the log's tail.
