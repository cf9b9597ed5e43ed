# A split, a merge and a kill deleted every copy of two ranges

**Found by** a tester of splits and merges, on real processes.

**How it showed.** A busy range split, its new half took in its right neighbour, and all nodes were killed before they flushed. Afterwards none of 200 keys
could be read. Usually two of three nodes had deleted both ranges. Sometimes all three had, and a lone node lost its only copy.

**Cause.** A frozen replica stays while its left neighbour has yet to apply the merge. That neighbour was looked up by id, and had no replica until the split
was replayed. So the frozen replica was deleted on the directory's word. The left range then could not apply the merge, and erased itself to be copied.

**Fix.** The neighbour is looked up by key, so the range that has yet to split counts too. A replica that cannot apply an entry keeps its keys until it is
offered a copy from past that entry. See [the design](../replay.md).

**A mixed cluster.** Each node protects its own copies. A node of 0.7.0 can still delete its own. If one copy is left, `range trust --uncompared` may be needed.

**Tests.** `ReplayTest`, `IngestTest`, and the simulator's `replay` scenario.

**Cost.** A frozen replica stays until the replay reaches the merge.

**Not chosen.** Keeping it only while the left range is unborn would miss a follower that has not applied the split for another reason.
