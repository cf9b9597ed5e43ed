# A repair brought back deleted counters

**Found by** the tester of repairs, before any release had it.

**How it showed.** A node was stopped while increments waited there behind an undecided try. The counters were deleted, a full was taken, and the two other nodes were lost. After the repair some counters were back, with partial sums.

**Cause.** A queued increment counted as contained in the backups only if its key had a later version. Incrementals always bring one. [A comparison with a full](../survivor-beside-a-full.md) writes none for a key that neither side has.

**Fix.** After a comparison, the rows count as being of the full's time at least. Increments up to then are left out. If a hold could still write that early, the undecided holds are dropped and reported, as when the backups overtake them.

**Test.** `RepairLoadTest`.
