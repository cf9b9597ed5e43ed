# Deleting safely

**Problem.** Nothing may be deleted on the word of a backup that cannot be restored, and nothing listed may be
unrestorable. Version 0.4.0 missed both. It read 1 GiB of the full that replaces older backups, which is 0.005% of
Larkspur's, and 64 MiB of what replaces rounds. And a `backup delete` could come between an incremental's check of its
parent and its manifest. The options were reasoned through unless a number is given.

## Knowing that 40 TB can be restored

| Option | Why not, or why |
|---|---|
| A sample | Finds widespread damage, and one flipped bit almost never |
| Checksums that the destination vouches for | A directory has none. S3 returns the one that it stored at the upload, which says what arrived and not what is there. Nor would it notice a wrong key or a bug in the writer |
| Read each file back after its upload | The page cache answers on a share, and the full is a month old when it is relied on |
| One node reads it all | 19 TB at 200 MB/s is 26 hours, for a daily full |
| A job, with the dispatcher | It cuts work by the cluster's ranges, so each fold would cost a call for each idle range. And a new kind of job is a row that older nodes and clients cannot read |
| **All nodes read spans of the catalog, when the deletion is due** | Chosen. It needs no new format. A node of an older release refuses the call, and another takes the span |

Each node has one flow of the governor for it, with the 31 MB/s of keys and values that a backup is sure of. So reading
keeps up with any schedule that is itself kept, whatever the size. It downloads each full once and each change twice.
Blocks are expanded and decoded as a restore would, and not only checksummed.

On three real nodes, with a folder and a key, a full of 840 MB (398 MB stored) was read back and the older one pruned.
The transfer threads used 1.7 CPU-seconds in all, which includes uploading another such full and code that was not yet
compiled. So it costs under 0.07 cores a node at 31 MB/s. That is one run. S3 and larger sizes were not measured.

- A call is bounded by time, not by bytes, and answers with how far it came. A timeout then means the same at any rate.
- A row holds the key up to which all is read. Without it, a change of coordinator every few hours would stop pruning for
  good, and each hourly retry after damage would read terabytes.
- The first draft asked only for the newest full of age. If fulls come of age faster than one is read, that never deletes
  anything. Pruning now takes the newest that has been read.
- The first cut gave each node one span. The row then never moved, as every span was still in hand. There are now four or more.
- The row was dropped whenever a pass wanted nothing, which a running incremental can cause. The test passed until other
  changes moved its timing.
- Sizes are checked once more just before the deletion, since the reading may be hours old.

## A deletion beside a publisher

`backup delete` needs no cluster, and a destination has only "create if absent" and listings.

| Option | Why not, or why |
|---|---|
| Check again after the manifest, and take it back | It is listed meanwhile, and for good if the publisher dies |
| Send deletions through the cluster | The cluster is often gone when its backups are deleted |
| A lock that expires | A paused holder outlives it, and it trusts clocks |
| The deleter takes the manifest's name first | It leaves a file that older readers call damaged |
| **Each writes an intent, and then lists the other's** | Chosen. At least one sees the other. It costs a round a write, a listing and a delete |

If both see each other, both give way: the deletion is refused and the round is made again. A dead deleter's intent never
blocks: new incrementals only avoid those backups. A dead publisher's goes with its other files, and the refusal names the
command for that. Intents are listed before manifests, in a listing of their own, because one listing is not a snapshot.

The same race lay between two deletions: pruning on the word of a full that an operator was deleting, because the older
chain ran past it. So pruning and folding announce theirs too. `DeletionRaceTest` runs each side at every call of the other.

## A deletion of the publisher's own files

Folding and `backup delete --without-manifest` erase data that has no manifest. They cannot give way to a publisher's intent,
since a frozen publisher looks like a dead one, and removing what dead ones left is their purpose. So here the publisher
does check again after its manifest, and takes it back if it finds a tombstone or misses a file. An erasure that starts later
deletes the manifest itself. That costs each backup a read, a listing and a pass over its catalog. `LatePublisherTest` runs
the deletion at every call of the publisher.

That alone left the backup listed if the publisher died just then. So the deleter also leaves
[a file that bars the manifest](bugs/backup-deleted-as-it-publishes-stays-listed.md).

## In the simulator

A task there is atomic, so no seed could split a publisher's check from its write. The `continuous` scenario deletes from
inside the destination's calls, and looks at the collection at each change of a manifest. A look once a second would miss
the fault, since an incremental fills the gap within milliseconds.

| Planted bug | Seeds of the first 100 that fail, at f49bfae |
|---|--:|
| 2cf9020 reverted, so that a round may end inside a replacement that has just finished | 12 |
| `full-disk-stops-rounds` | 9 |
| `plain-after-encryption` | 3 |
| `delete-ignores-a-publisher` | 1 |

The first left `bench/bugs` when [rounds began to run beside replacements](standby.md). With nothing planted, 3 of 460
seeds failed. Two were the check's mistake: it took a full that was ahead of the newest round for a gap. One was real:
encryption that began just after a full left a gap, since the first encrypted full reached back only to an incremental.

## Since 0.7.0

[A log](collection-log.md) has replaced the intents, the tombstones and the taking back of a manifest. The reading back is as above.

## What a deletion must have read

In 0.7.0 each of the three deleters told `Eraser` what to rely on, and two left something out. Now `Eraser` asks `Heirs`, which
looks only at what goes and what stays. Its rule: if the heirs are sound, every kept moment that had a sound chain still has one,
whichever other backups are damaged.

| What goes | Its heirs |
|---|---|
| An incremental whose window other incrementals cover | Those. Whatever led to its start is needed no more than before |
| Any other backup whose moments stay | The chains to those moments. For an incremental, only their part after its start |
| A backup whose end is given up | The next full, since the way round that full is gone |

A caller can name backups that it prefers, which only adds to what is read. Folding does, so that it is not sent to an
incremental that has just completed.

| Option | Why not |
|---|---|
| Read the whole chain of every moment concerned | Each fold, every few seconds, would read the full |
| For a spare merged full, read only the next merged one | That one is unproved too, and the spare one's moment stays listed |
| Mend the two callers | A fourth deleter would need a fourth rule |

The simulator's `deletion` scenario checks the rule against a search of all chains.

## The exact rules in 0.8.0

The manual leaves these details out, since no user acts on them.

Before it deletes anything, it reads back the backups that take the named ones' place. For encrypted backups that needs `--key-file`.
Say that you delete Monday's full and its incrementals, and Tuesday's full stays. No earlier backups lead to Tuesday's any more, so the
command reads all of it first. If a named backup's moments stay restorable, it reads what they then depend on: the wider
incremental that covers a round, or the whole earlier chain that runs past a full.

If a running incremental follows a deleted backup, it fails, and is never listed. If a continuous schedule loses its chain, it
lists no more rounds, and takes a full at once.
