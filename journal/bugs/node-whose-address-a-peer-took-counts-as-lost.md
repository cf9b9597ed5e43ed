# A node whose old address passed to a peer was taken for lost

**Found by** one of 700 `addresses` seeds, in which a node id voted twice in one term.

**Cause.** All nodes had returned at new IP addresses, and node 1 had got node 5's. The metadata leader marked whoever had held an address as replaced, until that node reported from its new one.
A replaced node's disk counts as lost, so nobody waits for its word. Node 2 was cut off with that news, and a copy of node 1's disk had it too. They let the copy in without node 5, and elected a leader.
Node 5 and the original elected another. A disk that was rolled back could have been let in in the same way.

**Fix.** Only a new disk, or one that is back at its own address, replaces a node. One whose address a known member has taken is merely down until it reports.

**Cost.** If that node never returns, it is repaired after `replication.dead-after` and removed by hand, like any dead node.

**Tests.** `MovingNodesTest`.
