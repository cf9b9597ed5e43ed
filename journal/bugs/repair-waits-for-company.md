# A repair waited for cluster time for ever, on nodes without leases

**Found by** seed 3377 of the `free` scenario.

**How it showed.** Seven nodes had all their ranges on three, and two of those were lost. The five others reached each other and had good bounds, but the
repair said for three minutes that it waited for "cluster time to be known". For the first half minute some nodes got further, and the builder then gave the same reason.

**Cause.** Under a timeline of seven members a node stamps only [in company](../one-machine-stays-off.md). One without leases looked for company only among its partners,
the nodes that it has promises with, since it was thought to have nothing to stamp. A repair needs the time on just such nodes: the one that is asked, and the builder, whose
partners are the lost nodes. So a repair through a node with no replica hung even in a cluster whose other ranges served.

**Fix.** Each step of a repair, and a builder that is refused the time, has the node *seek* company for 30 s. It then asks all nodes if its partners are not enough, as a
leaseholder does. What counts as company is unchanged, so the argument for safety is too.

| Option | Why it lost |
|---|---|
| Every node asks all the others | A new cluster of 1,000 nodes has few ranges, and each idle node would ask 999 others every two seconds |
| A repair does without company | Its opening time would not be sure to lie after the stamps of a side that has started time anew |

These were reasoned, and not built.

**Test.** `RepairTest`.
