# Rounds after a gap starved the incremental that was to mend it

**Found by** the simulator: seed 300332 of `continuous`, at `bf2c857d`.

**How it showed.** The newest rounds had been deleted, and `export.rate` was low. Two minutes after all faults had ended, nothing new
could be restored.

**Cause.** A round learns that it has nothing to follow only as it publishes. It then asks for an incremental, and the next round
starts at once. Rounds go first at the rate limit, so once they took longer than their period they left the incremental almost
nothing, until their backlog reached five minutes.

**Fix.** After meeting a gap, rounds of that width pause while an incremental of their schedule runs, until their start has moved or a later full has
completed. At first a full did not count. The second tester of the fixes to backups then saw no rounds behind a slow incremental, though a full had mended the gap.

**Tests.** `ContinuousTest.roundsGoOnOnceAFullHasMendedTheirGapBeforeASlowIncremental` and `roundsThatHaveNothingToFollowLeaveTheRateToTheIncrementalThatMendsThat`.

**Cost.** None known.
