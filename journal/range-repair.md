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

## The exact rules in 0.8.0

The manual leaves these details out, since no user acts on them.

It is safe to start a node that has been away. It keeps its old keys until a newer copy of them begins to arrive, or until most nodes of their
range have been heard from since its return. The repair uses those *remnants* like any surviving replica.

A job that only other ranges remember is listed with every span in whose window it completed, since its own keys are unknown.
One that only the newest backup saw running is listed as job 0. Of one that nothing saw, all rows lie inside the windows, and the `notes` say
from when jobs are unknown.

That replica may have missed some of a restore or an import. The repair then goes by what the ranges and the backups show:

| The replica missed | The repair |
|---|---|
| The job's end, and some range has seen it | Ends the job as `complete` or `failed`. Its counts are lost |
| The job's end, and only the backups show it | Ends it as `unknown`. Its keys stay as it left them, so check them |
| The job's end, and nothing shows it yet | Asks you to cancel the job. If a survivor's log then shows that it had opened its keys, it ends as `unknown`, and backups go on from a new full |
| All but the job's creation, and no range shows it | Ends it as `unknown` without running it, since it may have been cancelled or have completed. Check its keys, and start it again if you need it |
| The job's start, or a standby's promotion | Opens its keys as they are, and lists it unless some range has seen it fail, or complete outside the windows. The job is `unknown`, or is not on record. Backups go on from a new full |
| The end of `init --restore` | Goes on if some range has opened, or if `--from` names a backup that this cluster took. Otherwise it is refused until that job is cancelled, and the cluster stays closed. Check the settings and schedules afterwards. `declare-successor` needs the job to be `complete` |

If no replica of the group is left, it starts again with the nodes, settings and ranges that the remaining nodes know. Jobs and schedules are lost. Give the
repair `--from` or `--without-backup`, and create the schedules again afterwards.

### Backups and standbys

By default the repair reads the schedules' collections, and uses the one with the newest backup. The cluster then has everything that
this collection has. So its chain and its standbys go on, with no new full and no gap.

| Case | What happens |
|---|---|
| Before the repair | Backups wait, and their schedules hold the history for up to `history.max-hold`. A prefix that lies in healthy ranges can be restored |
| The backups were taken by hand | Name their collection with `--from URI`, and its key with `--key-file` |
| A schedule's collection cannot be read | The repair is refused. Mend that, or pass `--without-backup`, or `--from` with another collection. The schedules then go on from a new full, and standbys compare their keys with it |
| A backup job was running, as of a time inside a window | It fails, and the plan says so. A schedule's next run makes up for it |
| Another collection has a backup as of a time inside a window, or may have had one | That may hold lost writes, so the chain ends. This holds for every unread collection if the metadata group was rebuilt, or any backup ran inside a window. Take a full. A new schedule there does so by itself, and standbys compare their keys with that full. The older backup still restores those writes |
| A standby has applied a backup with lost writes, which has since been deleted | The next backup tells it of the window, and it compares all its keys with the newest chain |
| A full `--with-history` after the repair | Its history starts after the last window |
| A restore was writing some of the lost keys | The repair is refused until you cancel that job. Restore again afterwards. This includes a standby that lost a majority. If `init --restore` began it, run that again |
| A restore or import ended while the survivor was away | If it was cancelled or failed, its rows stay undone: the span comes from the backups alone if they are newer, or if the job began before the retained history. If it completed inside the window, the report names it |

### Limits

- A survivor is first read from end to end if another could take its place, or if its node is the last and backups are at hand. Otherwise damage shows when it is copied, and the report then has its span twice. A last node makes no copy. If `status` later shows damage there, repeat the repair with `--from`. The keys around the damage then go back to the backups, and `--dry-run` names them.
- A span that comes from the backups alone gets the state that a restore would give it. Older backups add history only if they lead to that same state.
- If a repair ends history that an unfinished `restore --replace` needs, backups wait until that job is complete or cancelled.
- A damaged survivor, one known to differ from its fellows, or one that an online restore has yet to fill is not used. No other replica is left to confirm a survivor's last writes.
- A span that takes writes from a backup opens no sooner than 30 s after the newest of them, so that no client's retry is applied twice.
- What an interrupted repair had loaded onto a survivor is taken out again. That is impossible once the survivor's last write is older than the retained history. The span then comes from the backups alone, and `--without-backup` is refused.
- A survivor that is older than the retained history replays its log in memory. If that needs over a sixteenth of the heap, the repair is refused until its node has a larger one.
- With neither a survivor nor a backup, the repair is refused. `--accept-empty` makes those keys absent.
