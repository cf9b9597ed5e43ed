# An old disk outvoted a node that was replaying a split

**Found by** a tester of replay, on real processes.

**How it showed.** Nodes 1 and 2 confirmed a write in a new range, and were killed. Node 1 returned from a snapshot without that write. With node 3, which
had also missed it, it elected a leader while node 2 replayed. All 20 values were lost, without a warning.

**Cause.** A vote from a disk in doubt counts only if all others agree, or have no data. Node 2 had no replica yet, so its refusal said that it had no data.
A disk's doubt could also end before such a range had caught up.

**Fix.** An [unborn range](../replay.md) refuses as a voter with data, and keeps its disk in doubt.

**A mixed cluster.** The refusal is one that every release understands. A replaying node of 0.7.0 is still passed over.

**Tests.** `ReplayTest`. The simulator's `replay` scenario catches the bug in 2 seeds of 100.

**Cost.** After a reboot, a new range may wait for the node with the longest log to replay the split.

**Not chosen.** Giving no vote until the birth would also hold up the elections in which that node agrees.
