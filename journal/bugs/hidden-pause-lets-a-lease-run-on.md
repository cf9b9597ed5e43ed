# A pause that no clock counts lets a lease run on

**Found by** reading, and shown in the simulator.

On real processes of 0.7.0 we stopped each of three nodes twice, and set its clocks back by the pause with `faketime`. None of 48 reads was stale. That proves little:
we did not check that `faketime` reaches the steady clock, which calls libc directly.

**Cause.** A leader reads alone while its steady clock says that its lease lasts. If that clock stands still, or is over 6% slow, another node may lead by then.

The same lease let it call a written range quiet, for feeds and continuous backup, and tell a participant that its successor's transaction was aborted.

**Fix.** [Followers confirm the lease](../confirmed-reads.md) for each of those answers, and for "now". Nothing cheaper is sure: until a message arrives, a node whose
pause was hidden is in just the state of one that never paused.

**In a mixed cluster** leaders of 0.7.0 go by their clocks, as before. Upgraded ones [ask by heartbeats](leader-that-missed-an-upgrades-end-reads-alone.md).

**Tests.** `LeaseTest.aLeaderAnswersNoReadAfterAPauseThatNoClockCounts` and the three after it, and the `pauses` scenario.

**Cost.** Every read of the newest state takes one or two round trips to the nearest follower.

**The order of stamps** [is mended](../heard-stamps.md) for a pause of any minority of a range, at a round trip for each write. `WriteOrderTest.aLeadersPauseThatNoClockCountsKeepsTheOrder` and the scenario show it.

It cannot be for a whole range, while both sides of a partition write. No message passes between the sides, so each stamp depends only on that side's clocks. Only asking one common majority
for every stamp would do, and that stops [the other side](../cluster-clock.md#what-any-cure-must-pay). The guarantees state it as an assumption, and `WriteOrderTest.aPauseOfAWholeRangeThatNoClockCountsKeepsTheOrder` is expected to fail.

**Also open.** No seed catches a missing [wait for unsaved time](../one-machine-stays-off.md#tests).
