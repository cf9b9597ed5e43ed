# Repairing ranges that lost their majority

## The problem

With two of five nodes destroyed, four of 13 ranges stopped, and so did all backups. The only cure was to restore the whole cluster, which
threw away the healthy ranges' newer writes. Two frozen nodes, woken apart from the rest, still answered reads nine minutes later.

## New ranges, and not forced leaders

| Way | Verdict |
|---|---|
| The survivor logs a change of members to itself alone | Not built. It may lag behind splits, merges and moves, so its span can overlap a healthy range. It can also contradict the backup |
| Restore the span with a job | Not built. Restored rows get new timestamps, so the chain would need a full, and a survivor's newer writes would be lost |
| **A new range over the dead span,** with a new id and a generation a million higher | Built. Every lag is handled alike, and old replicas retire by the usual rule |

A new range starts on one node with three voters, two of which have no replica. That is what a missed split looks like, so the usual votes and
copies do the rest, and no log entry or peer message is new.

Which keys are dead is worked out, and not timed: a range lives if one of its remaining replicas could win an election. A timeout would
have been simpler, but would repair a range that was only slow. The first rule forgot that a restarted replica needs a majority's word before it votes,
and one seed in 300 waited for ever.

The metadata leader commits a row that names each span's builder before any work begins. Without rows, two commands could build one span on two
nodes. The builder stores its result in the batch that makes the range, so a repeated order gets the same answer.

## The tail of the survivor's log

A follower saves its commit index only for special entries. After a restart, up to a minute of acknowledged writes can lie in its log as if
uncommitted. So the tail must be applied. But a survivor that was cut off may have a tail that a later leader overwrote, and the backup may show that.

Applying the tail in place could not be undone. It is therefore replayed into memory, by the usual `EntryApplier`, and compared with the backup's
versions. If the two agree up to the backup's time, the whole tail counts, with its receipts and holds. Otherwise the backup wins. `exact_through` never
counts the tail, so after a restart the report is more gloomy than the truth.

Memory alone had no bound: 80 small `APPEND`s to one value of 500 kB make 40 MB of versions. Since [added versions can be taken out](bugs/abandoned-repair-leaves-rows.md),
a tail of over 8 MiB goes into the store, and the backups are read once more to be compared with it there. Cutting the tail at a limit would lose acknowledged writes, and keeping
only hashes would still grow with the log. Short tails stay in memory, since nothing can be taken out of a survivor that is older than the retained history. For the same reason,
such a survivor's long tail is refused at a sixteenth of the heap.

Versions from a backup come without receipts, so a retry would apply an increment twice. A floor on retries in the range's state would have
changed a stored format. The range waits out the 30 s of the retry window instead, which an operator has usually spent already.

## Nodes that are not really gone

A ban by the survivors does nothing for a client that still reaches the lost nodes. Their writes already stopped after the holdover. Their reads had to stop too.

| Rule | Result |
|---|---|
| No reads without narrow bounds on cluster time | Built first. `OldDiskTest` showed the price: when three of five nodes return from a power cut, they had served reads at once, and now waited ten minutes |
| **No reads without either such bounds, or recent answers from half of the timeline's members** | Keeps those reads. The price is that exactly half of a timeline needs `--destroyed` too |

So a minority that is cut off now stops reading after six minutes, where it used to read for ever. The ten minutes count from the last frame that any
survivor took, so an operator who comes late does not wait.

A ban is the state `REMOVED` in each node's own roster, which needs no metadata group. A second list of banned nodes would have had to spread in the same ways.

## The metadata group

Its id is fixed, so it is refounded in place, with one voter, and placement grows it again. No log can choose that node. But the dead group
has come to rest, so every caller picks the same survivor, and the order names the generation that it expects. Ids and versions jump ahead, since the rows may have gone back in time.

## Backups

The cluster ends up with exactly the collection's versions up to its newest time, so the next round follows the last. Three things could break that:

- A round that a frozen node completes later. The repair bars unfinished rounds in the collection's log before it reads the newest time.
- A job that had exported lost writes. It fails. No backup may end inside a window, so a backup that does is known to be suspect, and no incremental follows it.
- A wider backup that exports an old window again. A span from the backups alone is loaded back to the GC threshold, and no job reads before its full.

## Transactions

The usual recovery settles the holds: a new range without the decision answers "aborted". Keeping the holds until an operator decides would
keep healthy keys and all backups waiting. So the repair notes every hold and decision that reaches into a dead span before it opens anything, and reports
those that it cannot prove whole. A transaction that had finished leaves no trace, and only its window can be given.

## What the seeds found

Two seeds in 400 left half of a write that the report did not own up to:

- A leader that was cut off logged a write of two keys, and the others then split the range between those. Only one half was built on its log. Such writes are now listed.
- An increment had committed, and was queued behind an undecided one, while its write's other key was stored. Dropping the outdated holds dropped it too. It is now added to the backup's value.

A later seed applied a whole transaction twice: a node that had been cut off still held an attempt, and the new range had no receipt. A repaired
range now refuses the transactions that were first sent before it opened. Five in 1,100 ran the command within a second of the loss, and were told that
nothing was lost, since the dead ranges still had leases. It now looks only after five seconds of silence.

Of the first 360 seeds, eleven stalled, nearly all in ranges that had kept their majority. A rebooted node waited for a lost
node's word, or a restarted leader could not copy a state that only a lost node could have confirmed. The metadata group could be among them, so the repair could not even
plan. It now ends both waits first.

## What a review found

- A survivor that had missed a split stored its queued increments even for keys outside the dead span.
- A load that was interrupted, and repeated `--without-backup`, was reported as the survivor alone. Refusing would leave no way out when the backup is
  gone, so it was reported as both. That still kept half of a write, and [those rows are now taken out](bugs/abandoned-repair-leaves-rows.md).

## Open

Two seeds failed on a build from just before the landing, and both causes are fixed: [2842](bugs/candidate-that-forgot-node-lost-is-never-elected.md)
and [2058](bugs/waiting-writes-keep-out-the-outcome-that-they-wait-for.md). [The planted bugs](planted-bugs.md#repairs-and-transactions) show what seeds still miss.

The drill with seven nodes and 5 GB is among [the figures of the release](release-figures.md#recovery).
