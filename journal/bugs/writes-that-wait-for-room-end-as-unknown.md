# Writes that waited for room on a disk ended as `UNKNOWN`

**Found by** `CostlyWritesTest`, once other changes had reshuffled its seed. Of 16 seeds, six then failed.

**Causes.** A nearly full leader holds a write for 400 ms and turns it away, again and again. So an attempt was nearly always in flight at the timeout, though none had been logged.
And when that leader gave its lease up, the client abandoned all attempts there at the first redirect, a moment before their own. The next leader was full too, and could not settle them.

**Fix.** A write whose attempts are all settled is not sent again in its last 0.8 s, or the last fifth of a short timeout. And a former leader gets 10 ms to answer before its attempts are abandoned.
The first alone left three failures in 24 seeds, and both leave one. In that one a single write is still in flight at a new leader at its timeout, which was not traced.

**Cost.** A write that was in flight at a dead leader is sent again 10 ms later. One that is refused until its last 0.8 s is not tried again. That showed in the tests of saved directories,
whose first write had always taken 19.5 of its 20 s, with simulated clocks that begin before the saved time. They now wait for a clock that may stamp. Why it takes so long there was not traced.

**Test.** `CostlyWritesTest.theyAreRefusedBeforeTheDisksAreFullAndTakenAgainOnceHistoryHasGone`.
