# `--keep` deleted the last sound full

**Found by** a tester of collections, on real processes.

**How it showed.** An exported full and the newer of two unproved merged fulls each had a wrong bit. A schedule deleted the
older merged one, without a warning. All 600 keys could be recovered before, and none afterwards.

**Cause.** Each deleter told `Eraser` what replaced its backups. For spare merged fulls, `Pruner` named nothing: it was enough
that the listing showed another chain to their time.

**Fix.** `Eraser` [works out the heirs itself](../safe-deletion.md#what-a-deletion-must-have-read), for every caller. Two things had to follow.
A schedule remembered only 128 readings, so a longer chain would have been read for ever; it now keeps all that one deletion
asks for. And it forgets them once it has pruned, since the same old full is an heir again the next night.

**A mixed cluster.** No format changes. A leader of 0.7.0 still prunes in the old way.

**Test.** `MergeTest.anUnprovedMergeStaysWhileTheWayRoundItIsDamaged`, and the simulator's `deletion` scenario.

**Cost.** While proofs lag behind `--keep`, each spare full costs a reading of the older full and the incrementals in between.
