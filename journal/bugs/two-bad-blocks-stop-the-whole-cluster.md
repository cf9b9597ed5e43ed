# Two bad blocks in different ranges stopped the whole cluster

**Found by** the tester who followed up leads from reading the core, in 0.5.0.

**How it showed.** One `MGET`, or compactions that ran together, met a flipped bit on each of two nodes. Both set all
their data aside, and every range lost its majority.

**Cause.** Damage under a request or a compaction stopped the node, and cost all its replicas at once.

**Fix.** The store notes the damaged segment, and compactions go around it. `Mending` finds the replicas with keys in
the bad block and moves their leases. Such a replica keeps its data, logs entries and votes, though it stops applying
them at a write that needs a damaged key. It asks its leader for a copy, which is offered only if a majority keeps up
without it. Once its keys are cleared, the rest of the segment is written to a new file. Damage in the log, or that a
restart or RocksDB's own work meets, still costs the node.

**Tests.** `LatentDamageTest`. The simulator does not damage segments.

**Cost.** A run with a bad block is not compacted until the replica is copied. A damaged segment is read again every
five seconds until then. A leader of release 0.5.0 offers no such copy.
