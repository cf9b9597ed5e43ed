# A fence in thousands of pieces killed a node at every start

**Found by** the tester of limits, on real processes. The tester of online restores found the merges.

**How it showed.** A restore made 20,000 ranges. Those that waited for their rows were empty and cold, so after five minutes they merged into one, and one node loaded the rest.
Each parcel then overflowed the stack. `job cancel` did so in a log entry, and so on every replica and at every start. After 8,000 ordinary splits and merges of a cluster that a switchover had opened, an `MGET` of 1,000 keys took 150 ms.

**Cause.** A merge put the two lists of fences together, and joined nothing. `admitLoad` recursed once for each piece, and every key passed all pieces. Placement knew nothing of loads.

**Fix.** [Pieces are joined and indexed](../pieces-of-fences.md), also as a state is read, and nothing recurses over them. `nextReadable` had the same recursion. The store gets one clearing for pieces that touch. A compaction passed all clearings at the bounds of each, and sweeps them once instead.
A leaseholder reports that its range awaits a load, and placement merges it no sooner than `range.merge-after` from then on.

**Cost.** Small ranges do not merge beneath a paused restore or import. A leaseholder or metadata leader of an earlier release does not know the new field, and merges as before.

**Test.** `FencePiecesTest`, and `RestoredRangesTest.rangesMergeOnlyOnceTheirRowsHaveCome`.
