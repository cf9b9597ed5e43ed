# A second copy of a collection

**The problem.** The only way to have backups in two regions was a second schedule, which exports everything twice, or the bucket's own replication.
That copies objects in no order, and large ones late. With data files 8 s late, a standby on such a replica once lost 49 s of writes. It also
mirrors deletions. The options below were reasoned, and only the chosen ones were built.

## Whose is a copy?

A copy has its source's id, since a cluster uses that to notice a restore from a place that lacks its newest backups.

| Option | Why not |
|---|---|
| The source's identity, unchanged | The cluster could write to its copy unasked, as after a wrong mount, and a copier's `--keep` would then prune a live collection. With the arguments swapped it would prune the original |
| A marker file | A take-over would have to delete it, outside the log's order |
| A new field in the identity | Version 0.7.1 ignores it, and drops it with its next entry |
| **The owner `copy-of-CLUSTER`** | Chosen. Every release then refuses to write or prune there without `--take-over`. That is an entry of the log, and a copier's next entry loses to it |

The price is that a folder made with `cp -r` cannot be carried on: nothing tells it from the original.

Every generation of the identity is copied, since an old key finds the keys before it in its own. The first ones are stored before the log is begun, because only
a key that the identity knows may begin one.

## Checking

| Option | Why not |
|---|---|
| Compare sizes, or the store's own checksums | It copies damage faithfully |
| Check the bytes in memory, and then upload | A file holds pieces from anywhere in the catalog, so all of a catalog must be in memory. After a kill, nothing says that a stored file was checked |
| **Upload, and read each piece back from the copy** | Chosen. It needs no state, so a killed copy goes on by listing a folder. It costs one download from the copy for each byte |

A file is created only if absent, so two copiers cannot replace what the other has checked. One that fails is replaced only when all its pieces pass in the source, and two
downloads agree. The same path mends what `backup verify` has found damaged in the copy.

## Order

Oldest first is the obvious chain order, but a first copy would then spend days on what the source is about to prune. So of the backups that already have a chain in the copy, it takes
what extends the newest moment, then what it has begun, then the newest. Work goes in bounded steps, so a full of terabytes delays a round by one step.

A copy with a shorter retention than its source would fetch again what it has just pruned. `CopyPlan` therefore applies the pruner's rule to both collections together, and leaves that out.
A mark of how far the copy has got would be simpler, but would never fill a gap once damage is mended, nor fetch an old backup that is pinned later.

The copier takes no hold in the source. It needs no right to write there, and a dead copy cannot stop pruning.

Removing a pin does not travel. It is a deletion by other means, and a pin that was put on the copy alone could not be told from it.

## On a schedule

| Option | Why not |
|---|---|
| Each exporter writes to both places | A slow second region then slows every backup, and a hung one stops it |
| The coordinator copies everything | A nightly full of 40 TB is 460 MB/s, through the node that leads the metadata |
| A job for each backup | A round every two seconds would be a row and a log entry of the cluster each |
| **The coordinator runs the copier, and spreads its large backups as tasks** | Chosen |

The coordinator copies rounds and incrementals up to 128 MiB itself, at up to 64 MiB/s, on threads of normal priority. A node has room for few tasks, and a round
that waited for a full's would lag by as long. Fulls, and the reading back before a pruning, go to all nodes under their governors. They use the copy's own threads and
their own share of memory, since a call to a hung mount never gives either back.

Nothing is stored in the cluster. So a new coordinator reads a half-copied full back from its start, though it sends no file again, and counts the lag from the start of its term.

## What was seen

On a busy machine, from a folder to SeaweedFS, with 100 writes a second:

| Trial | Result |
|---|---|
| Killed after 62 of 95 MiB | The copy listed nothing, and the next run sent the other 33 MiB |
| `--follow` | The copy's newest moment was 1.2 to 2.8 s old. A standby on it lagged by 2.4 to 3.6 s, also after a change of key |
| `--copy-to`, three nodes | At most 0.3 s behind the first collection, once the first full had arrived |
| The bucket hangs for 35 s | The schedule's own lag stayed near 2 s |

`CopierTest` stops the copier before each of its writes, fails each call of either store, and has the source prune or a cluster take the copy over at each call. It caught three planted errors:
no reading back, listing out of chain order, and leaving the notes of lost writes behind.

A first version pruned only once a minute, and a copy of fulls 20 s apart then held twice what it should. It now also prunes after each backup but the shortest rounds.
