# A rollback that leaves no witness goes unnoticed

**Found by** reading, as the limit of the checks for [old disks](../old-disks.md).

**How it shows.** Acknowledged writes are missing, and nothing says so.

**No fix is possible.** A node acts only on its disk, its memory, its options and what it hears. Each case has a harmless twin in which all four are the same,
and in which the cluster must serve.

| Case | Its twin |
|---|---|
| A majority of disks is rolled back together, and the others are away or never had the writes | That majority lost power at the moment of the snapshots |
| A machine's memory is rolled back with its disk, and the peer that shared its later writes is away | The machine was paused at that moment, and the peer has died |
| Half of the nodes run on copies, and cannot reach the originals | They were moved to new disks, and the rest are down |
| `node lost` names the only node that knows of a peer's rollback | The peer rebooted at the moment of its snapshot, and the named node has died |
| An image from a cluster's one-node days starts with its `--single-node`, where no member reaches it | The cluster never grew, and its node rebooted |

A witness outside the cluster would tell them apart, but only if every write waited for it. That is one more replica, and it can be rolled back with the rest.

**What could be mended.** [An old disk from the one-node days](old-disk-from-one-node-days-serves-and-loses-writes.md) waits unless it has that option,
with or without `--join`. A lone node notices [the loss of its log's end and of `synced-to`](lost-log-is-taken-for-a-new-one.md).

**Tests.** `JoinListTest`, `OldDiskTest` and `WalTest`, for those parts.
