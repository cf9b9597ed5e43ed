# A slow wall clock ends a repair's window early

**Found by** a tester of `range repair`, on real processes.

**How it showed.** The survivor's clock was five minutes slow, and it had lost power a minute before the others were destroyed. 217 of 229 lost writes lay
after `lost_until`.

**Cause.** The window ends at the time of a new timeline, which nothing keeps above the time that the lost nodes reached.

**Fix.** None yet. No survivor knows that time, so the repair needs another witness, such as the operator's clock.

**Test.** `RepairTest.theWindowHoldsEveryLostWriteAlthoughTheSurvivorsWallClockIsSlow`, which is expected to fail.
