# The cost of a write

**Rule.** Whatever is committed can be applied, and replayed, on every replica. A request's size does not show what that takes, so `WriteCost` works it out, for
the heap and the disk. [A long anchor](bugs/transactions-with-one-long-key-kill-every-node-for-good.md) and
[pipelined `EXPIRE`s](bugs/pipelined-expires-fill-every-disk-for-good.md) each ended whole clusters before it.

| Who asks | With which sizes of stored values | Without room |
|---|---|---|
| A leader, for the heap (`HoldRoom`) | Looked up before the prepare is logged | `OVERLOADED`, which clients retry. A decision is charged but never refused, since it frees holds |
| A leader, for the disk (`LogRoom.admits`) | 4 MiB each, or a bound on a small cached one, until the entry is applied. Only other rewrites wait for that guess | The write waits |
| Every replica, for the disk (`LogRoom.tryRewrite`) | The real ones | The range waits. The metadata group and garbage collection go on |

No entry's effect depends on any of this, so replicas of different releases still agree.

## Options that lost

These were reasoned about, not built.

| Option | Why not |
|---|---|
| Read each value before logging an `EXPIRE` | A `SET` ahead of it in the pipeline makes the answer wrong. The worst case needs no read, and 100 GB of free disk still allow 6,000 at once |
| Only admission | It does not know a follower's disk, and opens no directory that is already stuck |
| Fail an entry that finds no room | Replicas would differ |
| Make every entry wait for room | A node on a disk that something else has filled could no longer replay its log and serve reads. Only rewrites wait, and 1 MiB of them pass regardless |
| Give only a try's first hold an anchor, which 0.7.0 could read | After a split 0.7.0 would ask the wrong range, and abort half of a committed transaction |
| Share anchors only once the upgrade has ended | A stuck directory must be replayed before that. So repeats stop at 2% of the heap for each row, and a copy that would need more waits |

## Limits

- A replica that waits for room needs history to expire, space to be freed, or [another node](bugs/replica-that-waits-for-room-cannot-leave.md).
- RocksDB's own compactions are not admitted, so [their room counts as used](bugs/held-values-fill-a-small-disk.md).
- A value can grow between a prepare's lookup and its entry. The growth is charged once it is applied.
- Leaders do not know of each other's unapplied prepares, so a node can hold a budget's worth for each.
