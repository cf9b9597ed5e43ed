# A former source becomes a standby

**The problem.** After a failover, the only way back was to erase the former source and copy everything: 40 TB, to undo a few seconds of writes.
Those writes had been acknowledged, and were erased with it.

**The design.** It is a rollback of all keys that stays closed. The successor's ledger says that its keys at its birth B were the former source's at T.
So the former source reverts to T from its own history, which reads only what has changed, and is then a standby that has reached B. The job changes its mode to
`FOLLOW` at that point, so no rule about standbys needed a second case. A switchover uses the same job, and tells it the fork.

Until then the job is undone as a rollback is. A failure or a cancel leaves the keys as they were, where a standby's would erase them.

| The history since T | The keys | The file |
|---|---|---|
| Is whole | Revert | A change feed from T |
| Is whole, but the successor has been replaced too | Compare with the newest backup | The same |
| Has been collected, or a repair broke it, or a restore was running at T | Compare | The rows at the oldest retained time that are stamped after T, the keys that only the backups have, and then a feed |

The third case of a break is easy to miss. A backup beside a restore has none of its rows, although some are stamped before T. A revert would keep those, and a
feed would not list them.

## Listing what is dropped

| Option | Why it lost |
|---|---|
| Read the feed while the cluster serves, and then fence | Writes in between are dropped unseen |
| Raise the job's fence, and list behind it | Feeds stop at a job's fence. It would take a second reader of all versions, with the feed's rules for undone loads and repairs again |
| Have the nodes write the list to the collection | The file is to be on the operator's machine, and a standby may write only holds |
| **Close the cluster, list as a feed, and raise the job's fence on the command's word** | The cluster's fence breaks no history, so the feed works unchanged. The job exists from the start, which keeps the history and shuts out other loads and `reopen` |

These were reasoned, and only the last was built. Its price is that a cancel leaves the cluster closed. That is the safer end for a cluster that has a successor.

Beyond the retention, values still have their timestamps, so only deletes need a reference. The best is the former source's own state at T, and then its backup of that. At first only the backup was tried, and a `free` seed with a repair and four hours of retention missed two deletes. If that has been pruned, the successor's rows
that are stamped up to its birth stand in. A key that one side deleted long ago and the other has overwritten then leaves no trace anywhere.
The rows of a load that was running at the fork look like rows that the successor has overwritten: stamped before the fork, and not among those that it inherited. At first the file lacked them.
Listing all such rows would invite an operator to put old values over the successor's new ones, and the job's row may have expired by then. So the ranges are asked, whose lifted fences never expire.
Any node compares a part, and keeps nothing between pages, so the command spreads the work and survives a node's loss.

## Its schedules

They are paused and start afresh, so they hold no history and keep no copy beside the successor's. No warning or alert counts them while it is a standby. At first `status` told the operator to resume them. A promotion adopts the source's schedules only where a collection has none, so the old
`--keep` would have come back, and pruned what the successor had been told to keep. A schedule that the successor has altered is now replaced, and gets a new id.

## Refusing the wrong cluster

Sent to the successor by mistake, the command would drop all business since the failover. The ledgers allow that direction too, since a promoted standby could revert to its own birth. It is refused instead:
the collection's owner must descend from this cluster, by a fork that is no earlier than this cluster's last birth. So a standby that was promoted for a drill still needs a full copy.

## Measured

`bench/drill local --nodes 1 --keys 100000 --rate 1000`, once, on three busy cores: the restarted source was closed 10.4 s after its process was started, the command saved 369 versions in 2.3 s, and the
cluster followed within 5.7 s. Nothing larger than 56 MB has been rejoined, so that the time does not grow with the data is only reasoned. A test shows that no file of the full is read.

## The exact rules in 0.8.0

The manual leaves these details out, since no user acts on them.

| If | Then |
|---|---|
| The command is cut off | Nothing has been dropped. Repeat it |
| You change your mind before step 3 | `job cancel` leaves the keys as they were, and `reopen` serves them |
| The fork is older than `history.retention`, or `range repair` has run since | The command and then the job compare every key with the collection. Of the writes that are no longer in the history, the file has each key's last. Such a delete has the time at which the history starts |
| Neither its history nor its backups have the fork's state | The file lacks the old deletes of keys that the successor has written since. [The command and the file say so](bugs/dropped-file-hides-missing-deletes.md) |
