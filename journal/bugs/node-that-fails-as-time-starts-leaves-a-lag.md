# A node that failed as cluster time was being started left a lag behind

**Found by** the simulator: one of 2,500 seeds of `zones`.

**How it showed.** Three nodes started after a power cut, one with a slow clock. Another failed for some seconds, just as the first
timeline was being made. Cluster time then lagged by the whole outage, although all three ran again, and could catch up only after
the ten minutes of a jump's probation.

**Cause.** The attempt that had heard all three was held up, and a second ran beside it. That one lacked a majority of right clocks,
so it made a provisional timeline at the old time. Its random id was the higher, so it stayed. The first attempt still told all nodes
that time was settled.

**Fix.** An attempt that settles time draws its id from the upper half, and a provisional one from the lower. No proof depends on which
id wins.

**Test.** `WallClockTest.aNodeThatFailsAsTimeIsBeingStartedLeavesNoLagBehind`. Six of its twelve cases failed without the fix.

**A wrong guess.** That the lead of the wall clocks could not be measured without the failed node. One member had measured it.

**Cost.** None.

**Left.** By reading only: a second provisional attempt, which has seen the first one bind, still outranks a settling attempt that is
held up for that long.
