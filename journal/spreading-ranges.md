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
