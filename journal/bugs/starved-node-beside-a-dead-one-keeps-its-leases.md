# A starved node with few peers kept its leases beside a dead one

**Found by** an earlier check of [shedding leases](../starved-nodes.md). It was a known issue of 0.7.0.

**How it showed.** Of five nodes one was dead, and one ran for a tenth of the time. That one kept its leases, though three were well.

**Cause.** Two thirds had to do far better, and the node counted itself in the whole. With four peers or fewer, that meant all of them.

**Fix.** Two thirds of its peers must, and at least two. Each node decides alone, so in a mixed cluster old nodes keep the old rule.

**Test.** `CpuShortageTest.aNodeOfFiveGivesItsLeasesAwayWhileAnotherIsDead`.

**Cost.** Two starved nodes of four or five can now both give their leases to the rest.
