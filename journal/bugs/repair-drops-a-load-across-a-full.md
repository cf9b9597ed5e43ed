# A repair dropped the rows of a load that ran across a full

**Found by** the tester of repairs, before any release had it.

**How it showed.** A node was stopped. A full was taken during an import or a `restore --replace`, and an incremental after it. The two other nodes were lost. The repair said `both`, and lacked the rows that were loaded before the full.

**Cause.** A backup has no rows of a running load. The next incremental has them all, with their own timestamps. After [comparing the survivor with the full](../survivor-beside-a-full.md), the builder took only versions later than that.

**Fix.** Such a survivor is given up, and the plan says `backup`. Passing the early rows on is not enough: the comparison may have deleted their keys at the full's time, and the store takes no version beneath another.
The cost is that survivor's older history.

**Test.** `RepairPlanTest`.
