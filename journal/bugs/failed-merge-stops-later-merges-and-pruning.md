# One failed merge stopped later merges and all pruning

**Found by** a tester of collections, on real processes.

**How it showed.** `backup merge` failed on a damaged full. After a new full was exported, three more merges failed on the same file, and
`--keep` left 14 backups where 3 were due.

**Cause.** A failed slice left the merge's hold. Each later command took the merge for interrupted, joined it, and renewed the hold for a day.

**Fix.** A merge that fails for good [ends its hold](../ending-a-merge.md). An interrupted one is not taken up once a newer full has
been exported. A damaged plan, which barred its moment for ever, is made anew.

**A mixed cluster.** A command of 0.7.0 still leaves its hold, which then lasts for a day.

**Test.** `MergeTest`.

**Cost.** The inputs of a failed merge may be pruned before an operator has mended them.
