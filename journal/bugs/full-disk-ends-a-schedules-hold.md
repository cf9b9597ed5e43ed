# A nearly full disk ended a schedule's hold before its history was saved

**Found by** the fault test, and left as an assumption in the manual.

**How it showed.** Between two runs, one nearly full disk let all history go that was older than the retention. That period could never be
restored. Runs that were further apart than `history.max-hold` had the same effect.

**Cause.** The hold followed the disks and the clock, and nothing started a backup.

**Fix.** Before it lets go, a schedule runs one extra incremental, which takes the hold over. That has the usual ten minutes beside one full
disk. Beside several, or in a cluster too small to spare a node, it has 30 s, while every disk still takes writes.

**A mixed cluster.** The metadata leader decides, and the rows are unchanged.

**Test.** `RestorePointsTest`, in the simulator only.

**Cost.** A nearly full disk gets its space back later by that incremental. While it stays so, there is one incremental for each retention.

**No more can be saved** in two cases. If the store stays away, history grows without bound on finite disks, so either it or serving must go. A paused schedule must
make no run, since its operator may be moving or mending the collection. In both, the hold lasts until `history.max-hold` or a nearly full disk ends it, and `status` names the gap
before and after the next full. `RestorePointsTest.aScheduleThatCanSaveNothingHoldsOnToItsBoundAndThenNamesTheGap` checks that, and passed without a change.
