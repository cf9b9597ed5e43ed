# The rounds of an idle cluster

**The problem.** A continuous schedule made about 700 requests a minute without a write, which is $68 a month on S3. Each round, empty or not, read the log
seven times and checked files that it did not have: about 36 requests, 20 times a minute. The aim was 60.

| Option | Requests a minute | Result |
|---|--:|---|
| Cache the log's newest entry | Over 500, reasoned | Far from enough |
| Ask the nodes for changes every 3 s, and take a round once a minute | Under 50 in the simulator | **Lost.** The commit "Take a round only once a minute while a cluster is idle" has it. No write was saved later than before, but a moment of the last minute could not be restored, and the promise is ten seconds. Nine of `ContinuousTest`'s 23 tests failed, and a lost full went unnoticed for longer |
| A file that says "nothing has changed up to T" | About 20, reasoned | Every reader would have to know it, and 0.7.1 does not |
| Cheap empty rounds, folded as usual | About 85, reasoned | Deleting a round in the usual way costs four requests |
| **Cheap empty rounds that replace each other** | 36 to 49 in each of seven minutes, against a mock of S3 | Chosen. It needs no new format, but [a reader that knows of it](bugs/a-restore-loses-its-empty-round.md) |

An empty round is one listing, to see that the log still ends with its predecessor's entry, and four uploads: catalog, manifest, entry and the entry's copy. The entry's
number is the fence against a take-over or a deletion, as ever. Anything unusual makes it an ordinary round, which reports or mends that. After ten quiet seconds such rounds come every 8 s, while the
nodes are still asked for changes every 3 s. All rounds of a quiet stretch begin at its start, so the newest replaces the others, and 32 go in one batch.

**Wrong guesses.**

- The check of the chain, every 32 rounds, first took a view of the collection, which reads the newest manifests. That minute had 77 requests, and the one with the batch 73. It now reads the log and
  the full's manifest, and the batch goes on from the known entry. A damaged incremental of an idle cluster is found by the next job.
- Without folds, nothing looked at the notes of damage. A test caught that, and it now costs one listing every 104 s.
- The first round after a pause met a node with a wrong key, and the lag reached 10.9 s. Such a round is now tried again at once.

**What it costs.** Of the ten seconds, an idle cluster has two to spare and not seven, so a failover then can pass the promise. No write is unsaved for longer.

**With merging** an idle schedule made 162 requests a minute. It looked for workers every 3 s, and each time first read the owner. It looked for a new full every 10 s, and compared
all keys every five minutes.

| Change | Requests in each of twelve simulated minutes |
|---|--:|
| List the workers before reading the owner, every 15 s while there is no worker and no task. Look for fulls every ten minutes while nothing is written | 45 to 66. The look fell in the minute of a batch |
| **Every 30 s, and both the look and the pass once an hour** | At most 60, which `IdleScheduleTest` requires |

A task starts a look for workers at once, and goes to a node meanwhile. Waiting for the look would delay every fold of a cluster that has no worker. The hourly pass stays, because a round
that is wrongly empty also makes the cluster look idle.

**A standby** made about 490, since its look of each second read the log's head three times. Once a look has found nothing, it now only asks for the next entry, in one reading,
and looks properly every 10 s. That leaves about 195 in the simulator: 60 such glances, and about 18 for each empty round. Glancing less often would delay the first write after a pause.

**Left.** A standby plans an empty round like any other. A live worker reads its orders every second.
