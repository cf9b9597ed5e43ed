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

**Cost.** A wrong clock must be set before the repair, even a fast one. Clocks that are all slow alike, by less than the outage, still pass.
The report says so, and `theWindowHoldsEveryLostWriteAlthoughAllClocksAreSlowAlike` is expected to fail.
