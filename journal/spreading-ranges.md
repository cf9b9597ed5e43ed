# Spreading empty ranges

**Problem.** In the first rehearsal, the load generator split 2,800 ranges and began to write at once. A split leaves
both halves where they were, so after 35 s three of the 12 nodes held 2,441, 2,445 and 1,965 replicas, and eight others
about 120 each. The three were saturated, which slowed the copies that would have relieved them. The load ran at about
50,000 keys a second.

**Fix.** Restores already split off four ranges for each node, waited for placement to spread those, and only then made
the rest. `workload split` does the same. The 12 nodes then held 668 to 739 replicas each, and the load ran at about
190,000 keys a second.

**At 1,000 nodes** that first step is 4,000 ranges, whose 12,000 copies would all come from three nodes, 24 at a time
from each. We did not try that. It now goes in stages that grow eightfold. With 1,000 whole nodes in the simulator, the
stages of 50, 445 and 4,000 ranges took 34 virtual seconds, and left 11 to 14 replicas on each node.

The same run showed placement chasing the last step: while the splits were half done the counts were uneven, and it
moved ranges to even them out. Balancing now waits for a step to end.

Each node hurries its report when one of its ranges changes, up to 20 times a second. So that 1,000 nodes cannot all do
that to one leader, the least gap between reports grows with the cluster, by half a millisecond a node. That was
reasoned, not measured.

**At rest** the metadata leader looked at 10,000 ranges a second for something to do. On nodes with 4,000 replicas it
used 5.9% of a core beside the others' 3.0% and 3.1%. After ten quiet seconds it now takes up to 30 seconds over a
pass.

**On separate machines the spread ended too soon.** It waited for half a second without a move, and three things made
placement quiet before it was done. We found them one run at a time, and only the runs' outcomes were measured:

| Cause | Change | 60 nodes, 14,000 ranges |
|---|---|---|
| A node that has just started takes few leases | That does not apply to new, idle ranges | The fullest node still held all 14,000 |
| A new leader's first report calls its followers lagging, and the next is a second later | The wait starts once every range is fit to move | 6,786 |
| A range rests for 10 s after any move | Idle ranges do not rest | Not run again at this size |

With all three, 1,000 nodes got 225 to 375 replicas each in 56 s, and a restore left 48 nodes with 50 to 57. The simulator
showed only a mild form of it, in leases, with 20 ms of delay (`ManyRangesTest`).

**On a jittery network it ended too late, and unevenly.** `ManyRangesTest` with 50 ms of delay, and now and then thirty times that, left
a node with 7 leases after an unrelated change of timing. A trace showed 7 to 57 of 159 ranges with a late follower in every second. So they
were never all fit at once, and the wait ran to its timeout. By then the ranges were no longer new, and a node that had lost its leases in
a stall got them back only step by step. Now each range must have been fit once since it last changed. One run of 40 nodes for each figure:

| Delay | Before: seconds, fewest leases of a mean of 16 | Now |
|---|---|---|
| 20 ms | 14, 12 | 11, 12 |
| 40 ms | 41, 12 | 24, 12 |
| 50 ms | 40, 0 | 21, 12 |
| 52 ms | 43, 8 | 34, 12 |
| 60 ms | 51, 5 | 34, 8 |

A node that stalled during the last splits still ended short of leases, so `workload split` [now waits after those too](bugs/spread-ends-with-a-node-short-of-leases.md).
