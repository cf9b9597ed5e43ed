# Backups beside a restore

## The problem

Until 0.3.0 any restore held up every backup. A restore of one prefix can take hours, and all other keys then went
without their hourly incrementals. No backup is of unrelated keys: each covers the whole keyspace, so one taken at T
must say something about the span that is half loaded.

## Options

| Way | Outcome |
|---|---|
| Take T from just before the fence | Reasoned. It misses writes that were acknowledged before the command |
| Stamp the rows when the fence lifts | Reasoned. The rows would have to stay outside the store's layers for hours, and still follow splits, merges and copies |
| Save the rows loaded so far, and hide them when the backup is read | Written first, and dropped before it ran. The chain is exact with no further work, but `backup dump` and the counts show half a restore |
| **Leave the span out, and let the next incremental reach back** | Chosen. It keeps the hiding too, for moments inside an incremental |

Reaching back needs no history from before the window: for that span, the incremental reads as a full with history does.
So `Portion` only gives each span its own selection, and the job makes one pass for each. Nodes know nothing of it,
except that exports no longer stop at a fence.

The price is that the incremental after a restore holds all of it, as before, and that some of its versions are older
than its `from`.

## What makes it exact

- **The window starts after the fenced span was found empty,** not at the fence. A client may write just before the
  fence, the restore then fails, and that key belongs in every backup.
- **A job's view of the window never changes.** A restore puts its start at or above every timestamp that a job has
  chosen, and its end above them. So a new coordinator computes the same portions, and the checkpoints stay valid.
- **An older version must not build on such a backup,** since it would not reach back. The manifest has format 2, and
  the metadata group notes when every node has answered a call that older ones do not know.

## What still waits

A restore of all keys. A backup beside it would be exact and empty. After a disaster, a schedule on the new cluster would
make that the newest backup of the collection, and the next `restore` would pick it.

## Checks

The simulator's operator takes backups beside restores, half of the time pausing the restore first, and restores to
moments inside them. Two excuses for a refused job were removed. `incremental-misses-early-rows` is planted.
