# A spare that had been restored in a drill took the former cluster's timestamps

**Found by** a tester of breaks in history, on real processes.

**How it showed.** A spare was restored in a drill, emptied, and restored again after the main cluster's loss. A resumed scan then ended
with 100 of 1,000 accounts, and a resumed feed went on over lost writes.

**Cause.** Every restore from another cluster hides the earlier time with a fence of the same token. A range that had such a fence
took the second one for a repeat, though it ended later.

**Fix.** A fence covers another only if it lasts as long.

**In a mixed cluster** neither fence is made. The fences of jobs are applied as before.

**Test.** `BreaksInHistoryTest`.

**Cost.** One more fence in each range for each such restore.
