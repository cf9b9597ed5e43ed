# A returning node deleted the last copy of a lost range's keys

**Found by** a tester of the core, in a recorded run of repairs, and then by scripts on real nodes.

**How it showed.** A node was down during a split. The left half was then merged away, or rebuilt elsewhere, and the right half lost its other two nodes.
The node was started, as the manual's first step says, and deleted its replica from before the split. `range repair` found "no sound replica" of the right half, and said so.

**Cause.** A later descriptor that left the node out, or covered the replica's start, was taken as proof for all of its keys. It says nothing of keys that were split off.

**The first fix,** in 0.7.1, kept such a replica whole until the directory showed that no range over its keys had the node as a voter. It had three faults.

- A copy for a voter still erased it, since that range might need the node for its majority.
- The proof was in memory, so after a restart a copy of the replica's own range erased it too.
- It shut rebooted nodes out at first. No leader spoke for the replica that stayed, so it waited for every former voter. That took another flag.

Its 2,000 seeds passed, since no scenario kept a node away across both a split and a loss.

**A second trigger** turned up in a review of every path that erases. A node was replaced while it was down, and all three later holders were lost. The
directory still listed them, so the node deleted the whole range at its return.

**Fix.** The replica leaves Raft at once, and the keys that may have no other copy become a stored [remnant](../remnants.md). The guard, the flag and the
rule that made learners wait are deleted.

**In a mixed cluster** a node of 0.7.1 deletes as before. A metadata leader of 0.7.1 does not say whether a range's voters are left, so the second trigger stays until it is upgraded.

**Tests.** `ReshapedInRepairTest`, of which six cases fail without the fix. In every third seed of the simulator's `repair` scenario, a node is away across splits, moves and the loss, and the
repair must end with every write that it had.
