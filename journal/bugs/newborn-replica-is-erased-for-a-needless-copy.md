# A newborn replica is erased for a copy that it does not need

**Found by** the simulator's count of copies, in `replay` seeds 1296 (on e15e3f35) and 2040 (on 1e6324aa).

**How it showed.** With no disk lost, one node's copy of some keys vanished. A majority still had them.

**Cause,** traced in seed 2040. A node that was slow to apply a split asked for a copy of the new range. It applied the split while the offer was on its way.
The newborn replica's log did not yet reach the offered state, so it took the copy, though the leader had every entry. The range had split again by
then, so the keys of its right half went too.

**Fix.** Such a replica turns down one offer. Its leader then probes it, and offers another only if its log is too short. Messages are unchanged.

**Cost.** A copy that is really needed begins 300 ms later.

**Test.** `ReplayTest.aReplicaThatIsBornAfterItsNodeAskedForACopyKeepsItsData`.
