# A slow wall clock ends a repair's window early

**Found by** a tester of `range repair`, on real processes.

**How it showed.** The survivor's clock was five minutes slow, and it had lost power a minute before the others were destroyed. 217 of 229 lost writes lay
after `lost_until`.

**Cause.** The window ended at the time of a new timeline, which nothing kept above the time that the lost nodes reached. The metadata group
was refounded by the rough clock, which also dated the ends of jobs and of chains.

**Fix.** No survivor knows that time, so the repair hears [other witnesses](../doubt-after-a-repair.md#time): the command's clock, every survivor's clock and
log, and the newest backup. It refuses a lag of over 10 s, and waits out a smaller one behind the command's clock. It refounds and plans only with cluster time.

**In a mixed cluster** a node of 0.7.0 that takes the command checks nothing. A command of 0.7.0 gives no clock.

**Test.** `RepairTest`: `aSlowWallClockIsRefusedAndOnceItIsSetTheWindowHoldsEveryLostWrite` and the two after it. The `mistimed` scenario.

**Second fix.** Clocks that were all slow alike, by less than the outage, still passed. Now [no part of the answer rests on them](../doubt-after-a-repair.md#without-any-clock).
`lost_until` is unknown unless ticks prove it. A cursor says which repairs it has met. A collection that the repair did not read is looked at before its next
backup, and nothing follows what it had then. The metadata group is refounded only among upgraded nodes. A cursor of 0.7.0 counts as a bare timestamp.

**Tests of that.** `RepairTest.theWindowHoldsEveryLostWriteAlthoughAllClocksAreSlowAlike` and the two after it,
`FeedInRepairTest.soIsOneThatTheLostNodesTookBeyondTheTimeOfTheRepair`, and the `untimed` scenario.

**What cannot be fixed.** A feed from a bare timestamp T, once the new ranges have reached T too. Its request has the same bytes whoever gave T, and the new
ranges must serve their own. They cannot skip the lost nodes' timestamps, which have no bound.

**Cost.** A wrong clock must be set before the repair, even a fast one. After the loss of two nodes of three, `lost_until` is always unknown, and `opened_at` has
the former value. A cursor is 9 bytes longer. In its first pass after a repair it can also grow by a key for each repaired range.
