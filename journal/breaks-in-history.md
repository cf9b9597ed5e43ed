# One kind of break in history

A timestamp does not say whose history it belongs to. Ranges already kept lifted fences, which follow splits, merges, copies and
repairs. Each is now a `Break` with a cause, and `breaks` tests a span and a whole interval against it.

| Cause | Reads inside it | A feed is refused if |
|---|---|---|
| Birth: all time before a restore from another cluster ended, in its span, unless it renamed the keys | Refused | It is inside |
| Load | Refused | It started inside, and the job is complete |
| Undone load | Refused | Never. Feeds and `history` give only the old values that were put back |
| A load that a repair took from backups | Refused | It is inside, or has yet to pass it |
| Loss | [Refused](bugs/reads-and-watches-cross-a-repair.md) | It is inside, or was started after the loss began from a time before it ended |

Jobs choose their times on the metadata leader, which has no fences. [Its ledger](ledger-of-history.md#one-owner) has the same breaks.

**Where history starts.** The founding is too early: a spare cluster can be older than the timestamps of the one that it replaces.
So history starts at the end of the restore, as it did for `init --restore`. The price is that clients cannot read such a cluster's own
earlier past, and its feeds scan again. That includes running ones: a consumer may have come with the former cluster's timestamp before
the restore began, and its cursor then looks like any other.

**What cannot be done.** Let the former cluster run on after the restore, or let its clock be ahead. Both clusters then give the
timestamp T. A request from T has the same bytes whichever gave it, and the new cluster must answer for its own T. So no node can refuse the other.
A cursor names its cluster, and `changes` now prints and takes one. A scan's later pages through Redis still have only a timestamp.
That proof assumed that both clusters give the same T. Since 0.8.0 [they do not](ledger-of-history.md).

**Not chosen.** A feed from the middle of a load could reach back to its start. It would then give versions at or below its own `resolved`.
A cancelled rollback could remove its versions instead of writing over them. The store can only clear whole spans, so each key's history would have to be rewritten.
