# What reading the code found

Someone who wrote none of the code read `raft`, `range`, `backup`, `meta`, `node`, `client`, `rpc`, `gateway`, `wal`,
`storage` and the chain and pruning rules of `archive`. The simulator and the fault test already passed, so the search
was for what they never do. They use small keys and values, one release, and operators who finish what they start.

The reading found no fault in elections, leases, splits, merges, copies or the log. That is weak evidence: the simulator
found one in voting during the same hour, in code that had just been read.

## Small requests on large values

Every limit counted the bytes of a request. None counted what a request reads or returns. The first three rows were
measured on three local nodes with 2 GiB heaps, on a busy machine, with a key that held 4 MiB.

| Request | Before | After | Cause and fix |
|---|---|---|---|
| `MGET` of that key 600 times (4 KB) | No answer in 40 s, nor to another connection's `SET` in 25 s | `TOOLARGE` in 0.2 s | The client read the key once, and the gateway encoded 2.4 GB. Keys in many ranges had no total either. `MultiGet` now limits the whole answer to 16 MiB |
| 2,000 pipelined `SET key v NX GET` | The node ran out of memory | 22 values and 1,978 `UNKNOWN`, in 5.3 s | A batch on the writer is sized by its entries, and kept every returned value, on followers and during replay too. `ReplyRoom` keeps 48 MiB. The gateway, which bounded only the replies of reads, now bounds those of writes |
| `SF.TXN` with 100,000 `IFVERSION` on that key | No answer in 15 s, nor to another `SET` in 8 s | 1.8 s | Each test copied the value, on the one writer of each replica. `StoredValues` remembers a large value's timestamp and length |
| 2,000 unsettled writes that each return 15 KiB | In a unit test, the range's state passed 6 MiB; by arithmetic it is 30 MB, too large for the frame that offers a copy | Under 6 MiB | Receipts keep at most 4 MiB of replies for one session |
| A native request of millions of empty keys | Decoded whole before it was checked, and charged only its frame | Refused at its count | Requests are also charged for each key |

Ending a batch early would have kept every reply. But the loop hands the writer the next batch before the last has
ended, so a batch cannot stop short. Remembering the values themselves, in the third row, would have let one write hold
all of a group's data in memory. Both were only reasoned about.

## Others

| Fault | Fix | Test |
|---|---|---|
| RocksDB refuses a directory that has column families that it was not asked to open. That counted as damage, so after a change of release every node would have set its data aside | It is refused as another release's store | `RocksFailureTest` |
| A restore that could not reach its collection retried for ever, and held up every backup although it had fenced nothing | Backups wait only for a fence. The restore checks again if a backup chose its time meanwhile | `RestoreTest` |
| `TOOLARGE` on a retry said that nothing was written. But watched keys are read before each attempt, and the first attempt can be what made them too large | It is `UNKNOWN` after an unanswered attempt | `ClientRetryTest` |
| A node said that the data it had set aside "may be deleted". Rebuilding it reads its peers in full, and if one of those then meets damage, the two folders are the only way back to a majority | The message and [the manual](../docs/operations.md) say to keep it, and how to put it back | Tried by hand, with two of three nodes |

## The changes after the first release

Another reader went through every change since the first release, looking hardest at threads, real files and mixed
releases.

| Fault | Fix | Test |
|---|---|---|
| After a reboot, a peer's answer takes one fsync to count. If the peer began to share a range during that fsync, it was written down as owing another answer, which was never recorded. At its next start the node took its good disk for an old one, and set it aside | A peer that has answered in this run is not asked again. `Doubts` has since replaced that note | `DiskCheckTest` |
| After an upgrade, a step back to the first release and another upgrade, a peer that was met in between still owed an answer to the first doubt. It had seen the log go further, so the node set its good disk aside | A peer's position that was witnessed without a note in `Doubts` counts as its answer | `DiskCheckTest` |

## Where the features of 0.4.0 meet

A third reading took continuous backup, folding, the standby, `--replace`, key changes, take-over and pruning in pairs.
Each fault below had a failing test before its fix. All lie in what the simulator does not draw: a collection that looks
empty, a scan that takes seconds, a second owner, or a key file that is replaced.

| Fault | Fix | Test |
|---|---|---|
| An unmounted share lists no manifests, so a standby saw nothing newer, and `job promote` opened it without the newest backups. A damaged newest manifest did the same, and so did later backups by a cluster that had taken the collection over | The standby has caught up only if the collection reaches its own time, and cannot be hiding a later one. Otherwise it says why, and only `--at-once` opens it | `StalePromotionTest` |
| A restore checked its span again whenever a backup had chosen a later time meanwhile. Rounds do that every three seconds, and the check passes every deleted key. With scans of 4 s the restore had not begun after two minutes, and never would | It takes that backup's time as its own start, and seals the span above it before the first row | `SlowCheckTest` |
| A restore's hold named only its time. A full that had been running when the restore chose its chain then served that time too, and the owner pruned the chain under the other cluster | Until its load ends, the hold reaches back to the chain's own full | `OwnershipTest` |
| Rounds kept the key that they first read. If `change-key` put the new key at the old one's path, they were refused until the metadata leader changed | A collection that stays open is opened again after a refusal | `ContinuousTest` |
| A standby's step took its end from the newest backup that it could open. If an hourly incremental had replaced one of the step's rounds, that was later than the time that the standby reported | The end is that of the step's last backup | `FoldedRoundsTest` |
| `init --restore`, repeated with another `--cluster`, answered that the first restore was complete | It is refused | `DisasterTest` |

For the second, sealing again after the slow check and retrying only if that was overtaken would have been the smaller
change. But it still never ends on a span of so many ranges that sealing takes three seconds.

The same reading covered parked writes, commit wait, timelines, copies as files, parcels, compaction and GC, and found
nothing there. Three things were judged and left:

- A coordinator that freezes between checking a round's files and writing its manifest, for longer than two folds, can
  publish a round whose files are gone. Since 0.5.0 it [takes the manifest back](safe-deletion.md), unless it dies first
  (`LatePublisherTest`).
- The warning about a replica that differs named jobs' backups, and not rounds. It now names every continuous schedule,
  since nothing records when rounds ran (`ReplicaAuditTest`). A schedule that has been dropped is still not named.
- If a share was unmounted between a round's first two calls, the round made folders under the bare mount point. Since
  0.5.0 it waits (`UnmountedShareTest`). A job's start, a hold and the key check still look and then write in two calls.
  And an unmount between a write's own check and its `mkdir` can still leave empty folders.

## Reading 0.5.0 as it landed

Each commit was read on the day, with every line that it took out of an existing test. No test had been loosened without
cause. Three faults were found, none of which reached a release:

| Fault | Fix | Test |
|---|---|---|
| A standby refused a whole run of incrementals if one of them had another key. It left the older ones unapplied, and never got past a damaged plain round once encryption had begun | It follows as far as its key opens | `StandbyKeyTest` |
| A standby that left the time of a replacement, through a round that had just been folded, deleted a key whose only version in the wider backup came after that round. The next step would have brought it back, but `--at-once` takes none | A key with no version by the step's time is no change | `FoldedRoundsTest` |
| A follower with a full disk is alive and has been sent everything, so it counted as keeping up. The range's writes then waited for the other follower, whose catching up was paced at 1 MiB/s | Nobody is paced once a range has committed nothing for half a second | `CatchUpTest` |

Real clusters were also driven as an operator would: a source of four nodes and a standby of three, with kills, freezes,
wiped disks, unmounts, key changes, replacements and a rolling upgrade. Restored keys were compared with a model. Some runs
had segments of 256 KiB and almost no cache, so that most reads went to the disk. None gave a wrong result.

Two things were left. A restore, or a standby's first load, fails cleanly if its source changes key and folds the chain's
rounds under the new one meanwhile. And a standby whose hold on the collection cannot be renewed tries again only after a
minute.

Neither this reading nor those runs found that a removed replica's keys could be erased before its view was withdrawn. Once
that was known, every other place that erases keys was checked for the same order. One has it: a follower can discard a
cancelled restore's rows just before its view shows the undoing. No backup or client reads those rows, so at worst the
audit takes that replica to differ. A follower that gets the undoing and the discard in one batch did show no rows under
its old view. But a discard is sent only once the leader has applied the undoing, and the auditing leader checks its own
view after all hashes are in. So a false warning also needs that node to lose its lease during the comparison. It was left.

Two more were then proved and fixed:

| Fault | Fix | Test |
|---|---|---|
| A restore's visible time can be ahead of cluster time by a node's uncertainty, and its fence was lifted without waiting for it. A client could read a restored row and then write elsewhere with a lower stamp: 136 ms lower, in a simulated partition. A round or an `--as-of` backup between the two would hold the effect without its cause. Backups of the newest state were safe, since their time is above the lifting entry | The range holds the request to lift until that time has passed, as it holds a read's answer | `WriteOrderTest` |
| A cancel closes the collection under its uploads. Their failure was logged, and counted as an outage of the destination | A stopped assignment's upload starts no outage, unless it was overdue | `DestinationTroubleTest` |

## Judged, and left

**A fenced restore of one prefix holds up all new backups.** A backup could take the half-loaded rows as they are, and
name the restore's span in its manifest, so that a restore to that moment leaves the span out. That changes the format,
the merge of a chain and every check of exactness. Leaving the span out of the backup is simpler, but wrong: the next
incremental would miss the rows loaded so far. So backups still wait, and `status` now says so.

**Fences and protections of jobs that end.** No leak was found. A protection is computed from the job's row and
committed with it, and a restore cannot end except through lifting its fence. `RestoreTest` now cancels jobs at twelve
moments, cutting the coordinator's power each time; it passed without a change. Two things do linger. A lifted fence
stays in its range's state for good, at the cost of two keys and three numbers. A backup that cannot write its manifest
cannot be cancelled, and holds its history until `history.max-hold`.

**Requests of very many keys are slow for everyone.** One `DEL` of 600,000 keys took 5.6 s. During twelve `MSET`s of
500,000 keys at once, most had no answer in 15 s, and a `SET` afterwards took 6.1 s. No node stopped. Such a request is
within the limits, and runs on one network loop and one writer.

**The store hashes keys with CRC32C.** Keys that end in their own CRC32C all get one hash, and would make each write
search the whole memory table. This was only reasoned about. It is [fixed](bugs/chosen-keys-crowd-the-memtable.md).
