# Merged fulls, and their proof

**Problem.** A nightly full read all keys from the serving nodes twice, at 10 CPU-seconds a GB, and on a crowded host that nearly doubled
write p99. A continuous backup already holds every change. A prototype merged a full and its incrementals with no cluster, at 2.3
CPU-seconds a GB. But a merge repeats its inputs' errors for ever, and `verify` counted the prototype's full as proved by those very inputs.
The options below were reasoned through, unless a number is given.

## The merge

| Question | Chosen | Lost |
|---|---|---|
| What to write | Every version again, with its timestamp | Reusing untouched files. After a day of payments, none of 9,158 block-sized stretches was untouched in the prototype |
| How machines agree | One plan, created only if absent, and a receipt for each slice. The first receipt wins | Leases on slices need clocks, and gain nothing while parts are disjoint |
| Where "merged" is recorded | In the id, as for rounds. The log and the signed manifest both have it, and it names the base after that has gone | A field in the manifest, the summary and the checkpoint, all of which must agree |
| The id | Random, and found through the plan | One that follows from the time. What was known of a deleted merge, such as that it had been read back, would pass for true of its repeat |
| What makes it safe | Its entry in the log, which also requires that its base is listed and that no exported full lies between. The hold only spares it from failing | Trusting the hold, which races with the pruner |

Without the rule about exported fulls, a slow merge of a wrong chain could end after the full that cured it, and become the newest again.

The test that lets a second merger overtake the first at each of its calls found two fulls for one moment. The first had looked at the log,
the second then finished and removed its plan, and the first wrote a new plan. A merger now reads the log again after it has joined a plan.

Seed 7 of the collection's model found that `verify` took the time in a merged id for the start of a job. In a collection with plain
backups from before its key, it then distrusted those.

## The proof

| Option | Why not, or why |
|---|---|
| A fingerprint job after each merge | Reads every key from the cluster each night, which is half of what was to be saved. It stays as `--fingerprint` |
| A running hash of each range's state | Every blind write would have to read its old value |
| An exported full each month, compared by `verify` | Nothing names the error until somebody runs that. It stays as the last resort, at 35 days |
| **The audit's hashes** | Chosen. The replicas are read anyway |

- **Passes, not a time for each span.** Exact times would need a row for each of 80,000 ranges for ever. A pass keeps only the spans that are
  left, and says which full it proves. The price is that the reported age is an upper bound, of up to two passes.
- **The leader steers the audit.** Each node's own walk restarts at random and skips what moves, so its last spans would take many
  passes. Every 16th page stays with that walk, so that a span which cannot be proved starves nothing.
- **The leader pulls the hashes.** So a cluster without such a schedule sends nothing more.
- **Neighbouring pages share a timestamp** for up to a minute. Each comparison opens a chain of up to 95 backups. With 60 nodes, one for each page of
  1 MiB would be some 4,000 requests a second, and this makes it a fifteenth.
- **The key is named by the leader,** which scans the span beside the chain. Sending a hash for each key would cost as much as the keys.
- **Spare merges are pruned.** With a pass of two weeks and `--keep 7d`, some 28 fulls would otherwise wait.
- **`backup delete` may drop the inputs** of an unproved merge that equals them. They have the same errors, and an operator whose cluster has
  gone can never get a proof.

## The worker

| Option | Why not, or why |
|---|---|
| It joins the cluster's network | Needs a node's certificate, and a way in from wherever the store is cheap to reach |
| It reads the timetable and decides by itself | Two deciders about pruning and about what is due, and a second implementation for when there is no worker |
| A file for each task | A delete marker for each in a versioned bucket, which every listing passes |
| **Two files for each worker, each with its writer's whole state** | Chosen. Nodes and workers get the same tasks, so falling back is only a choice of who gets the next one. Reading back became one of those tasks, and its own dispatcher went |

A wrong guess: that asking the metadata leader twice for a table gives the same rows. Each call gives a view of its own, so a finished merge
stayed due, and was "merged" again twice a second.

## A merge is a job

A scheduled merge was at first a row of its schedule, since it needs no checkpoints and holds no history. But it was then missing from `job list`,
could not be paused, and had retries and warnings of its own. That one row also stood for both "a full is due" and "one is being merged", so a full that fell due
during a merge was skipped, and nothing could be pruned for another day. Now the row says only that one is due, and a job does the rest.

## The many-days run

`python3 -m faults.days --merge` kills the worker in each merge, and a node in each day of one minute. It ran on six cores of a busy
machine, where a node was away for 20 s or more at each kill. All four runs stopped before their restores.

| Run | Result |
|---|---|
| Three days, with rounds at the run's own `export.rate` | Rounds took the rate, and incrementals 30 s each. One merge of two. `--continuous` now triples the rate, and has not been run so |
| Three days | One merge of two. A new leader waited again for the dead worker, and 61 tiny slices were slow. Both are mended |
| The same again | One merge of two. It took 61 s, through the loss of its worker and then of its leader |
| Five days | Two merges, which both outlived their worker. The first pass of the proof took over three minutes, so no merge was proved and nothing pruned |

The first guesses were samples that go with their leader, and a first pass that is spent on the exported full. The slow pass had another cause:
[the proof ignored its rate](bugs/the-proof-ignores-its-rate-beside-traffic.md). Two more runs followed that fix, on 20 shared cores.

| Run | Load | Result |
|---|--:|---|
| Three days | About 160 | One merge of two, so it was stopped. A node or a worker took 25 s to start |
| Five days | About 85 | Two merges outlived their worker. The first was proved in 37 s, and the exported full was pruned. Two restores equalled the load generator's record. The run still failed |

That last run failed for three reasons. It had never written the words whose increments must fail, so the checker knew no writer of those
keys; that is mended, and has not been run in full. It has no bank, whose promise the checker counts as untested. And disk use did not level off,
since only one merge was proved: one that outlasts its minute makes the schedule skip the next. No run was made on a quiet machine.

With the words and a bank, a run of three days at a load of about 100 made two merges, each of which lost its worker. Its ten restores were exact, and every
check of its 47,586 requests held. It failed only because disk use did not level off: the collection had 24, 79 and 116 MB.

### Why disk use did not level off

Nothing leaks. To pass, the first merge must be made, proved and read back within 115 s of falling due, through two kills of a node and two of the worker. A timeline of the collection showed these waits:

| Wait | Change |
|---|---|
| A full that fell due during a merge was skipped | It follows at once |
| A dead worker kept its tasks for 15 s, twice | A worker with tasks reports every second, and is missed after six |
| The merge's proof waited for a pass over the exported full, which frees nothing | That pass starts again for the merge |
| Uploads paused for 8 s more after the outage | [Mended](bugs/an-outage-logs-a-stack-trace-every-three-seconds.md) |
| A node or a worker took 10 to 25 s to start, beside the run's own commands | None |

| Build | Cores | The first merge: due at 60 s, done at | Proved at | The collection's days, MB |
|---|---|--:|--:|---|
| Before | Six shared | 184 s | Never | 26, 42, 89 |
| Merges as jobs | Six of its own, on a busy machine | 126 s | Not by 198 s | 26, 76, 99 |
| And the worker missed sooner | The same | 105 s | 168 s | 25, 75, 98 |
| And no needless pass | The same, with slower starts | 129 s | 190 s | 27, 67, 114 |

**None of those runs passed.** The third pruned the exported full in the second in which the last day was measured. It made nine restores that equalled the load generator's record, and was stopped at a time limit before its verdict.
The run's limits and timing are unchanged.

### On eight cores of its own

A later run failed eight checks, because the run itself dropped the expiring keys from its dumps. With that mended, all with `--merge --every-backup`:

| Build and options | The collection's days, MB | Result |
|---|---|---|
| f770d060 | 26, 70, 73 | **Passed.** Three merges, of which two lost their worker, and 28 restored moments |
| f770d060, `--continuous` | 47, 84, 104 | **Failed** before its restores. Its check for deletions wrongly counted rounds, and now compares ids. Disk use had not levelled off either: [rounds piled up](bugs/folded-rounds-pile-up-behind-a-worker.md) |
| With that fix, `--continuous` | 36, 87, 136 | **Failed** before its restores: no merge was proved in time |

In the last, the outage delayed the first merge, and the leader was killed some 7 s after it ended. The next worker was first seen over 20 s after the kill of the one before. The proof
took 67 s, against 17 s in the run before, and ended just after the last day. We did not find out whether reading several backups at once had a part in that.

To tell a leak from a late pruning, the same build then ran with `--merge --continuous --days 5`, and without `--every-backup`. **It failed too,** on disk use alone: 46, 86, 89, 92 and 157 MB.
Its ten restores were exact, and four of five merges outlived their worker. The last day's pruning came about 10 s after the day was measured. In both late days the metadata
leader had been killed during a proof, and the next worker took over 20 s to appear.

[The comparison with the inputs](bugs/pruning-trusts-a-proof-that-can-miss-an-error.md) comes on top of the proof, so it makes pruning no earlier. With it, one run of `--merge --continuous`
on three cores of a busy machine **failed** before its restores: only one of its two merges had lost its worker. The collection had 34, 112 and 122 MB.

### Without waiting for a silent voter

These are all the runs of `--merge --continuous` that followed, each with heaps of 1 GiB, on a busy machine. The test is unchanged.

| Build | Cores | The first merge: done at | Proved at | The exported full pruned at | The collection's days, MB | Result |
|---|--:|--:|--:|--:|---|---|
| 0d136f31 | 4 | 174 s | Never | Never | 35, 75, 120 | **Failed** before its restores |
| With [samples at a majority's pace](bugs/silent-voter-slows-the-proof.md) | 8 | 98 s | 116 s | 150 s | 51, 87, 89 | **Passed** |
| The same again | 8 | 95 s | 110 s | 161 s | 35, 80, 93 | **Failed** on disk use alone: it grew by 12.8 MB, where 10.5 are allowed |

No node was down during the first proof of either run on eight cores, so they do not show that the fix helped. The last run proved and pruned in time, and its ten restores were exact.
We did not find out what its extra bytes were.

### As of an incremental's time

All further runs of `--merge --continuous`, unchanged, with and without [an attempt that was left out](bugs/merged-full-keeps-an-incremental-that-it-holds.md). None had the eight cores
that the run asks for, and during those on four the machine had two or three times as much to run as it had cores. A script beside them listed the collection every 2.5 s.

| With the attempt | Cores | The first merge: begun at | Done at | Proved at | The collection's days, MB | Result |
|---|--:|--:|--:|--:|---|---|
| No | 6 | 62 s | 79 s | 94 s | 48, 84, 87 | **Passed** |
| No | 6 | 60 s | 97 s | 119 s | 48, 87, 89 | **Passed** |
| Yes | 6 | 65 s | 89 s | 106 s | 49, 81, 84 | **Passed** |
| Yes | 4 | 71 s | 118 s | 163 s | 42, 83, 138 | **Failed** before its restores: the exported full was not pruned in time |
| Yes | 4 | 77 s | 144 s | Never | 34, 85, 123 | **Failed** in the same way |
| No | 4 | 61 s | 95 s | 118 s | 46, 86, 97 | **Failed** before its restores: a failed round's two files were left when the schedule was dropped |

### Where the time goes

Four runs of `--merge --continuous` on six cores each of a full machine were stopped on their second or third day. The cores were saturated: each node took 1.4, and the run's own
`backup dump` 0.5. The worker planned the first merge 17 to 33 s after it fell due. Listing the collection every 2 s showed two faults that do not depend on the cores.

| Fault | Change |
|---|---|
| With incrementals every 5 s, a wider round fell due every 3.9 s, and replaced one or two rounds. So every change was exported and read back a third time | A wider round replaces at least ten. With five, the run below had at most three at once, against eight, but one after the outage still took 19 MB |
| [A round that an incremental overtook lost its history](bugs/an-overtaken-round-loses-its-history.md), and left its files | The hold covers it |

Waiting for a running incremental, in place of counting rounds, was only reasoned. It would let 400 rounds pile up beside one that takes 20 minutes.

With both changes, one run of `--all-options` had twelve cores, three of them shared. It **failed** before its restores: files of earlier runs had filled its disk on the fourth day. The metadata
leader then changed nine times in 30 s, and we did not find out whether that had the same cause. The collection had 32, 106, 115 and 148 MB.

| The first merge | At |
|---|--:|
| Due | 60 s |
| Planned by the worker | 68 s |
| The worker killed | 72 s |
| The nodes' first slices stored | 90 s |
| Complete. The nodes keep to the run's `--rate` of 1 MiB/s | 105 s |
| Proved | 124 s |
| Read back, through the loss of the leader and the next worker, and its inputs pruned | About 172 s |

The third evening is at 175 s, so the run still has no time to spare. A new worker needed 10 s until its first report, and the rounds that wait for their incremental swing between 7 and 16 MB.
The worker now starts from the class cache, in 2.0 CPU-seconds in place of 4.1 up to its first request. Letting a node finish its slice when a worker appears is untried. The run also showed that [an outage failed a drill](bugs/a-short-outage-fails-a-drill.md), and a
small one that [abandoned drills went on](bugs/an-abandoned-drill-goes-on.md).

A second run of `--all-options` had all those changes, and twelve cores of a full machine.

| | |
|---|---|
| The collection's days | 35, 82, 122 and 108 MB, of which the pin kept 24 |
| Merges | Four, of which three lost their worker. The first was done at 98 s, and proved at 115 s |
| Drills | One ended, and passed. The others began anew with a new leader or worker |
| Pin, pruning and `backup verify` | Right in both places |
| Restores | 44 were exact: all 27 listed moments of the collection, 15 of the copy, and a random one from each. **A time limit then stopped the run,** once it had only two cores. The checker passed its record |

Without the pin, its third day would have had 16 MB more than its second, and failed. That was [one incremental](bugs/merged-full-keeps-an-incremental-that-it-holds.md), which now ends at the merge's moment.

Two runs followed that fix, each on twelve cores that the whole test suite was using for part of the time.

| Options | The collection's days, MB | Result |
|---|---|---|
| `--merge --continuous` | 45, 80, 84 | **Passed** |
| `--all-options` | 37, 82, 108, 120 | **Failed** on disk use alone: it grew by 11.4 MB, where 10.5 are allowed. All 64 restores were exact: 28 listed moments of the collection, 34 of the copy, and a random one from each |

In the second, fulls and incrementals were level. But 17 rounds were waiting to be deleted on the last evening, against 7 the day before, and seven went a second later. They had piled up while
the worker was away, and the nodes merged, pruned and read back. We did not find out which of those they waited for.

### What the rounds waited for

A log line for each task and deletion showed [three causes](bugs/folded-rounds-wait-for-other-work.md). These are all the runs before and after their fixes. Each had four cores, half of what the run asks for, on a busy machine.

| Build | Options | The collection's days, MB | Most rounds at once | Result |
|---|---|---|--:|---|
| Before, with that logging | `--all-options` | 35, 100, 121, 141 | 18 | Stopped during its restores. Disk use would have **failed** it |
| After, with that logging | `--all-options` | 32, 87, 117, 138 | 15 | **Failed** on disk use alone. Its 77 restores were exact |
| After | `--merge --continuous` | 31, 79, 82 | 9 | **Passed,** as no run on four cores had |

In the second run the last evening had fewer rounds than the one before. The growth was a merged full and a day's incrementals. The cores were saturated, so the first two merges ended 80 and 75 s after they fell due,
and the second was not proved by the last evening. The nodes' slices take 10 to 20 s at the run's `--rate`, and a starved worker's as long. On twelve cores, beside other work, `--all-options` then **passed** at its first try (cc7f8982): the days had 41, 79, 105 and 105 MB, two drills passed, and all 176 restores from both places were exact.

That run also waited for two drills, in place of one. Both passed, but they ended 24 and 64 s after the days. No drill ended during them, since each lost its worker or its leader.
The wait was not kept: the schedule prunes on meanwhile, so the ten random moments fell into two seconds after the last write.

## Merging is still not the default

It was to become the default once `--merge --continuous` passed every time. One more run, on four cores of a machine with a load of about 100, **failed** before its
restores: only one of its two merges lost its worker. The worker began the first merge 35 s after its moment, and the collection had 35, 66 and 131 MB. We did not trace it. One pass since the fixes above does not show that it passes every time.
An idle schedule that merges also makes [162 requests a minute](idle-rounds.md), where 60 are wanted.

## The exact rules in 0.8.0

The manual leaves these details out, since no user acts on them.

| If a worker | Then |
|---|---|
| Is killed or cut off | After about 8 s the other workers, or else the nodes, go on from its last finished slices |
| Reports, but all its tasks fail | It gets none for a minute, and `status` gives its error |
| Sees the collection's key change | It takes the new key from the path that the nodes use, or from its own `--key-file`. Until one of them has that key, it prints a warning and does nothing |

### The proof

The cluster's audit already hashes every span of keys on all its replicas, to compare them. A schedule with `--merge` takes each hash
that a majority agrees on, and compares it with what the collection would restore for the same span and timestamp. The nodes read no
more from their disks for that. A *pass* compares every key once, and proves the full that was the newest when it began.

- If a hash differs, the schedule exports a full at once. `status` and the metadata leader's log name the first key that is wrong.
  The warning stays for 25 hours after that full. The moments before it are not mended.
- `status`, `schedule list` and a metric give the age of the oldest unproved span. Every key has been exported or
  compared since then. At 35 days the schedule exports a full.
- A pass takes about the bytes that a node leads, divided by `replication.check-rate`. The age rises to twice that, since it counts from the start
  of the last complete pass. The next pass begins at once if there is a new full, and otherwise five minutes after the last began, or an hour if nothing has been written.
- A pass whose full was exported, or is proved already, starts again when a merge ends, since pruning waits only for that.
- A pass gets that rate also beside traffic, up to 8 MiB a second. Above that, it gives way to requests.

| Keys and values | Nodes | `replication.check-rate` | A pass takes |
|--:|--:|--:|--:|
| 100 GB | 3 | `256KiB`, the default | 1.6 days |
| 40 TB | 60 | `256KiB` | 31 days, so a full is exported every 35 |
| 40 TB | 60 | `1200KiB` | A week |

A pass sees only what is still live. The merge itself covers the overwritten versions: it compares each part of its inputs with the
checksum that two replicas agreed on during the export, and fails if one differs. An error of the merge itself is found before its inputs go. A pass waits for the keys of a running restore.

| If | Then |
|---|---|
| The command is killed | Repeat it. It keeps the *slices* that were done: up to 256 MiB each, or 1/16,384 of a chain above 4 TiB. Without `--as-of` it finishes the interrupted merge, at that merge's moment, unless the cluster has exported a newer full |
| An input is damaged | It fails and, unless it is a `--part`, holds nothing any more. Mend the file and repeat it with its moment as `--as-of`, or export a full and merge a later moment |
| The store fails | It tries again, and gives up after 30 s without progress |
| Nobody goes on with a merge | Its inputs are held for a day. After that, the next merge or scheduled backup deletes its files. `backup delete --without-manifest --id ID` does so at once |
| Rounds are folded, or old backups pruned | The merge goes on |
| The key is changed | A running merge may complete with the old key. One that is started with the new key begins anew |
| Another cluster takes the collection over, or the owner exports a full between the merge's base and its moment | The merge fails, and is never listed |
| The collection has no log, or the chain may lack keys | The merge is refused. So no release that knows nothing of merges ever prunes beside one |

| Command | With an unproved merged full |
|---|---|
| `restore` | Uses it like any full |
| `backup list` | Marks it `awaits_proof`. For an encrypted collection, give `--key-file`, or every merged full is marked |
| `backup verify` | Fails if it differs from its inputs, but never counts it as proved by them |
| A schedule's `--keep` | Keeps the last exported or proved full, and every incremental since. It deletes the merged fulls that no kept moment starts from, except one that is being proved, once it has read back the chain that runs past them |
| `backup delete` | Deletes the inputs, if the merged full equals them |

### Speed

These figures are of a build between 0.6.0 and 0.7.0.

```console
$ bench/merged-fulls --steps merge --nodes 1 --keys 2430000 --value-bytes 4096 --incrementals 6 --merge-cores 20-27 --repeats 2
```

Ten GB merged in 9.0 and 10.6 s on eight cores of a busy machine, at 4.6 and 4.9 CPU-seconds a GB, with 1,251 MiB resident at most. The
collection was an unencrypted directory. Smaller values have not been measured.

`bench/merged-fulls --steps serving` measures the serving nodes. This is one turn of 20 s each, with 280 MB and 20,000 payments operations a second, on nodes
of three cores of a busy machine. The differences are within its noise.

| | Cores a node | Write p99, ms |
|---|--:|--:|
| No backup | 1.18 | 6.0 |
| Continuous backup | 1.22 | 6.4 |
| The same, while a worker merges a full every 20 s | 1.18 | 4.3 |
