# A second merge answered with the first one's full

**Found by** a tester of collections, on real processes.

**How it showed.** With a key that may not delete, `backup merge` exited 0 with an earlier merge's full, which had 150 of 250 keys.

**Cause.** A merge ended only by deleting its plan and hold. Where they stayed, the next command took it for interrupted.

**Fix.** A merge that cannot delete its hold [overwrites it with an expired one](../ending-a-merge.md). A merge whose full is listed
never counts as interrupted, which also covers the holds that 0.7.0 left.

**A mixed cluster.** Every release reads an expired hold as none.

**Test.** `MergeTest`.

**Cost.** With such a key, one write for each merge, and one read for each old plan at each sweep.
