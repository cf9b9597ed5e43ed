# A change feed went on over the writes that a repair had lost

**Found by** a tester, who followed a feed through `range repair` on real processes.

**How it showed.** The consumer had been given 152 keys that the repair lost. Its cursor went on without an error, so its copy differed from the cluster for
ever. In a span that came from the backups alone, a feed from before the full also skipped the deletes and overwritten versions that a full leaves out.

**Cause.** Only the metadata group knew a repair's windows, and feeds do not ask it.

**Fix.** Each new range keeps its window and its missing history among its lifted fences, which already follow splits, merges and copies. A feed whose
time lies in one gets `TOOOLD`, for which consumers already scan again. A feed from before the window goes through it. A page may end in the middle
of a key's versions, and so inside the window; the cursor notes that, or such a feed would be refused for nothing.

**Test.** `FeedInRepairTest`.

**Cost.** A feed that had caught up scans again even if nothing was lost, since nobody can tell. At first, [a second repair forgot the window](second-repair-forgets-the-first-window.md).
