# Full disks

**Problem.** A slow backup held history until three disks of 1.9 GB were nearly full. The job failed as it should, but
merges and flushes then took the rest. All nodes crashed, and could not start again, with 10 MB of live data. The reserve
was a threshold at which clients were refused; nothing else that writes ever looked at it.

## Who writes, and what stops each

| Writer | Could take | Now |
|---|---|---|
| Clients, through this node's leases | Anything | Refused below the reserve, as before |
| Clients, through other nodes' leases | Anything. A full follower went on appending until it crashed | `LogRoom`: entries that no measurement has seen in the store may be a quarter of what is spare. Beyond that the follower falls behind |
| Deletes | Anything | [Paced, and refused a little above the floor](bugs/mass-deletes-fill-the-disk.md) |
| Merges | A segment of each input, 512 MiB, plus three seconds of output before files are deleted | `DiskRoom`: half of what is spare, and only as many inputs as fit |
| Garbage collection | The same | Fewer inputs, but it is never stopped: it is the way out |
| The log | 1 GiB, whatever the disk | At most a quarter of the disk |
| Copies and parcels | Anything | Refused below the reserve |
| Another program | Anything | `Ballast`: 256 MiB that the node gives back to itself |

"Spare" is what is free above a floor of 64 MiB, measured twice a second.

## Options that lost

These were reasoned about, not built.

| Option | Why not |
|---|---|
| Survive `ENOSPC`, and try again | Every write path would need an undo, RocksDB's too. And a blocked store writer also blocks the metadata group, which must raise the GC threshold before anything can be freed |
| Only a larger reserve | Followers and merges ignored the reserve, so any size only delays the crash |
| Use the log as ballast, and shrink it | It is small on a young node, and cannot be cut before the node has started |
| Leaders refuse writes when any replica is full | One full disk would stop writes that a majority can take |
| A full follower drops only appends with data | Its answer to the next probe has the same entries sent again, every 150 ms for each range. So it ignores such probes too |

The ballast is allocated with `FALLOC_FL_KEEP_SIZE`: it takes no time to make, and copies of the directory stay small.

## Refusing at once

A full leader answered `UNAVAILABLE`, which a client retries for 20 s. That is right while the lease is about to move,
and useless when a majority is full. So full nodes tell their peers (`FullPeers`), and a leader with a full majority gives
a refusal that ends the call. It is `UNAVAILABLE` on the wire with one more byte, which older clients do not read.

## A finished backup's hold

It was given a fixed expiry, one retention ahead. It now records when it began, and follows the setting. It is also
dropped when it reaches beyond the retention on a nearly full disk, where a running job's hold already was.

## A copy that never ended

All ranges share one log of 1 GiB. If other ranges wrote that much during a copy, the entries that followed the copy
were gone when it ended, and it began again. The leader now keeps them until the receiver has caught up (`LogHolds`); the
log's cleaner already carried unreleased entries forward. Sending entries beside the copy would avoid even that, but
a hollow replica would need a log that starts at an index it may never reach.

## The exact rules in 0.8.0

The manual leaves these details out, since no user acts on them.

| Event | What happens |
|---|---|
| Free space is under 2 GiB (or 10%, if that is less) | `status` warns, and the node gets no new replicas |
| Free space is under 1 GiB (or 5%) | The node gives its leases and replicas away. While a majority of a range's nodes are that full, writes other than deletes are refused at once. On a disk of under 2.5 GiB, this happens at 128 MiB, and the warning at 256 |
| Free space is under 192 MiB, or 96 on a disk of under 2.5 GiB | The node refuses deletes too, since they take room until their history expires. The first refusal makes it delete its `ballast`, so try again. After that, lower `history.retention` or free some space |
| Free space nears 64 MiB | The node takes no more log entries, and falls behind. It catches up by itself once there is room. After a minute without room, it deletes replicas that have fallen behind, one at a time. It deletes only those whose range has a majority without them. They are copied again once there is room |
| `EXPIRE`, `PERSIST`, `GETEX` or `APPEND` find no room to write their whole value again | They wait. If such writes are already committed, their replica applies them as history expires or space is freed, and serves nothing until then. After ten seconds its disk counts as full. A node that has no `ballast` left needs 128 MiB freed to start |
| Something else fills the disk | The node deletes its `ballast`, and so can still start, serve reads and collect history. A node that exits because it met the full disk first needs only a restart |

Free space, here and in `status`, leaves out room for one copy of RocksDB's files, which it may need at any moment.
