# A cursor of 0.7.0 goes on over lost writes

**Found by** a tester of [the fix before](slow-wall-clock-ends-the-window-of-loss-early.md), on real processes.

**How it showed.** Two of three nodes of 0.7.0 were lost. The third was upgraded and repaired, with a wall clock that was 60 s slow, as was the command's.
A consumer that had been given a lost write resumed by cursor, and got no error.

**Cause.** A cursor of 0.7.0 does not say which repairs it has met. It was judged by its time alone, and that lay after the repair's.

**Fix.** Once every node is upgraded, such a cursor counts as having met no repair.

**A mixed cluster.** It still gives such cursors, so refusing them would stop those feeds for good. They are refused when the upgrade ends.

**Test.** `FeedInRepairTest.soIsOneWhoseCursorIsFromTheReleaseBefore`.

**Cost.** At the end of the upgrade, a feed over keys that were ever repaired gets `TOOOLD` once, even if it began after that repair.
