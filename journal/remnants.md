# Remnants: keys outlive the replica that had them

## The problem

One step did two things: it ended a replica's part in Raft, and it erased the replica's keys. The proof for the first is any later
descriptor. That proves nothing about the second. It says nothing of keys that were split off, and nothing of whether its voters still exist.

On four real nodes, one missed a split, a drain moved the small left half, and two nodes were destroyed. Starting the absent node, as the manual
says to, erased 3,000 of 3,000 keys of the right half. 0.7.1 guarded some of this with a map in memory, and gave way to any copy for a voter
([the bug](bugs/returning-node-deletes-the-last-copy.md)).

## Every path that erases

| Path | Before | Now |
|---|---|---|
| A copy of the replica's own range, which has shrunk | Erased all | The keys beyond the copy become a remnant |
| A copy of a range that has taken in the replica's start | Erased all, for a voter | The replica becomes a remnant, and the copy erases its own span of that |
| A damaged or starved replica makes way for a copy | Erased all | As the first row. One that is known to differ leaves nothing, since no repair would use it |
| Its leader says that the node was removed | Kept all if the range had shrunk, until a restart | Erases the leader's span. The rest becomes a remnant |
| Another peer says so | The same | All becomes a remnant: that peer may be hollow, or the last of its range |
| The directory says so | Erased a range whose voters had all been destroyed | Erases a range's keys only if the node is no voter of it, and most voters have reported since the node returned |
| A merge | Erases nothing | The same |
| A repair builds on a replica, or retires one | Erases its other keys | The same: the diagnosis has just found a live range or a newer survivor for each. A remnant is divided instead |
| An old or damaged disk is set aside | Renames it | The same |

"Since the node returned" replaces an option that lost in 0.7.1, asking whether the range has a live majority. A destroyed node counts as live for some
seconds, but it sends no report after its end.

## Options

| Option | Why not |
|---|---|
| Store the guard, and refuse copies until the split-off keys are safe | The half that lives may need this node's vote. It would stay down until the other half was repaired, and the repair waits for live ranges to settle |
| Copy the right half first, and trim the stale replica | The same, whenever the right half is the dead one |
| A new stored form | 0.7.1 would not see the claim, and would copy a range over the leftover rows, which brings deleted keys back. So it would have to wait for a final upgrade |
| A remnant with a copy of the log's tail | An entry may read or write keys on both sides of the cut. Replayed on one side it is skipped, and later increments then give values that never were |
| No tail | A killed node has not flushed up to a minute of acknowledged writes, and does not know them to be committed |
| **A remnant is an ordinary stored state under a negative id, with its tail already evaluated** | Chosen |

The repair already builds on part of a replica, compares a tail with the backups, and takes added versions out again. It uses a remnant through the
same `Replica` and `Remains`. It finds the remnant by key, since a copy may divide it between the plan and the building.

It needs no feature of the upgrade. To 0.7.1 a remnant is a stale replica in which the node has no vote, and which it erases as it would have
erased the origin. It leaves the tail's rows, which the next start of this release deletes. Ids are negative because 0.7.1 would bury a high id, and a
rebuilt metadata group then hands out ids above the highest that is buried.

## Wrong guesses

- The hollow replica first kept its old generation over the shorter span. A leader that had not applied the split would then have been refused for the
  remnant's sake, and told of nothing newer, for ever. It takes the copy's descriptor, as if the copy had begun.
- A replica that a copy had taken in first became a remnant even while something else kept that copy out. In `replay` seed 24 that was a parent which
  had yet to replay its split and merge. It then lacked the merge's right half, and was copied again for nothing.
- A full disk first erased remnants at any offer. They now wait the same minute as starved replicas.

## Cost

No request's path changes. A copy over a stale replica that has an unapplied tail is refused once. Tails are worked out one at a time, and are cut at a sixteenth
of the heap; what is cut lies inside the repair's window. A remnant takes its disk space until the next check against the directory, about a second, unless its keys
are in doubt or on their way here.

## The copy's own span

A copy erased its own span as it began, [which could lose the last keys](bugs/copy-erases-the-last-replica.md). We had thought that keeping them needs a store with two versions of one span. It needs only files that the store does not list yet.

| Option | Verdict |
|---|---|
| Make the old replica a remnant beneath the hollow one | Not built. Two states would claim one key, and 0.8.0 would erase the remnant's rows with the hollow replica and keep its claim |
| Keep the copy's rows in memory | Not built. Eight copies can have 32 MiB of rows, and a small node has 5 MiB for them. The metadata group has only rows |
| **Leave the old replica running, stage the parts as files, and judge the offer again after the last** | Chosen. To Raft the copy arrives in an instant, and no format or message changes |

The store cannot clear a span and stack files on it in one commit, so the swap takes several, without any word from the sender. A node that crashes between them is hollow.
