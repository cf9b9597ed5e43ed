# A short stop put two replicas in one zone

**Found by** a tester who deployed 0.6.0 as an operator would.

**How it showed.** Five nodes stood in zones a, b, c, a and b. Fifteen seconds after zone c's node was stopped, one zone held a
majority of some ranges. Losing that zone would have lost them.

**Cause.** A set of voters counted as well spread if the nodes that could take a replica at that moment allowed no better. A
node that was stopping, down or yet to report could take none, so two zones seemed enough, and balancing used the freedom.

**Fix.** [Every move passes one rule](../zone-spread.md).

**Tests.** `SpreadTest`, `ZonesTest`, and the simulator's `zones` scenario.

**Cost.** A drain, or the emptying of a full disk, can wait up to `replication.dead-after` for a node that is away.
