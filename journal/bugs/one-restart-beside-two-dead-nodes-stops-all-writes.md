# One restart beside two dead nodes stopped all writes

**Found by** the tester of membership, disks and clocks, in 0.5.0.

**How it showed.** Two of five nodes were dead, and some ranges with them. A third was restarted. Writes to the healthy ranges
slowed by 3 ms a second, and after six minutes were refused for good.

**Cause.** The restart lost a member's clock, which left two of five. The timeline could not be replaced, since the dead nodes
might have been writing. It was not outlived either, because that needs a majority to have lost their clocks.

**Fix.** `ClockMemo` keeps a member's clock, and the timeline's floor, beside the log's position in `/dev/shm`. The steady
clock runs on, so to the timeline a restart is a pause. The memo is written before anyone hears of a change, so a clock that
was reported lost never returns, and it lapses after ten minutes. After a reboot the clock is gone as before. If that leaves
a timeline stuck for a minute, its other members give their clocks up, which starts the holdover.

**Tests.** `WriteOrderTest.aRestartBesideDeadNodesSlowsNoWrite`, `aTimelineThatHasTooFewClocksLeftIsOutlived` and
`aMajorityThatKeepsItsClocksThroughARestartInAPartitionWritesOnInOrder`, and 2,000 seeds. Two older tests of lost clocks now
wipe the memo, since a kill no longer loses them.

**An option that lost.** Giving a restarted member a new clock from its peers' bounds needs no memo. But others' bounds may
rest on its old clock, and the new one can lie outside them.

**Cost.** A write to memory on each tick.

**Left.** After a reboot in this state, writes slow for six minutes, and are refused for about five more:
[why that stays](reboot-beside-absent-nodes-slows-writes.md).
