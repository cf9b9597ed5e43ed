# Sharing a job out among nodes

**Problem.** A backup must cover each version exactly once while ranges split, merge and move, and while nodes and the
coordinator die. The coordinator shares a thread with the metadata leader, so it must stay cheap.

## Ownership

A job's work is a set of extents, each between two (key, timestamp) cursors. An extent is always in one place:
unassigned, with one node's assignment, or checkpointed. `ExtentSet` stops the node if anything is added or removed
twice, and the archive proves the tiling again before it writes the manifest.

The options were reasoned about, not measured:

| Option | Why not, or why |
|---|---|
| One call for each range | The coordinator would hold the queue, so it would sit between every two ranges of every node |
| Accept results from anyone, and drop those that overlap | Two attempts cut their files at different places, so one overlap wastes both, and leaves slivers |
| One assignment for each node, polled once a second ([less often](wide-stalls.md) in a large cluster) | Chosen. No call is retried: after any failure the whole assignment is taken back and never heard again |

The price is that one lost call costs that node's open files, which hold at most four seconds of work.

Nodes that run out take half of a neighbour's unstarted extents. A node with nothing queued halves the extent that it
is reading, so one large range is read by several cores and nodes.

We first kept adjacent small ranges on one node, so that they could share a file. That fought the preference for
followers. It was dropped when the file format learnt to hold pieces that are not adjacent.

## Phases

A job is one row, and each phase is a repeatable function from a row to the next. Its GC protection is computed from
the row and committed with it, so there is no separate record to reconcile. A schedule's protection moves in the
commit that ends its job.

A cancelled restore cannot simply erase its rows and lift its fence: a frozen node's late load still carries the
token, and would bring a row back. It first replaces the fence with one under another token. A restore that is given
up before it loads does not erase at all, because a key found behind its fence belongs to somebody else.

A backup beside a restore has [a page of its own](backups-beside-restores.md).

## What the tests found

- A node whose page threads were all stuck kept its work for ever. The stall check timed each read from its start, and
  these reads never started. It now times how long a slot has been held (`workOnALiveNodeThatIsStuckMoves`).
- Progress jumped to 99% when a backup followed a bulk load, since the directory's sizes lagged. Ranges are now weighed
  again after 1, 2, 4, 8 and so on seconds.

A cancelled restore was once reported to hang in the simulator, without its seed. We cancelled restores, rollbacks and restores under another prefix at random moments, beside a
partition, a power cut, a freeze or a hung destination. Thirteen of 300 runs got no answer, all in a partition: the tests' operator asks only the first node, where the real command
tries the others. With that node never cut off, 1,500 runs passed. That may be what was seen.

## Figures

Three nodes on a shared 32-core machine with a load average of 37 to 44, 4 million keys and 1.12 GB, in 24 ranges.
Each JVM was told that it had 3 cores, but was not pinned.

| | |
|---|---|
| Unthrottled full backup to a directory, five runs, the first cold | 595, 1,293, 1,146, 942 and 978 MB/s |
| Its CPU time over all nodes, warm | 10.5 to 11.2 s |
| Restore into three nodes, two runs | 13.5 and 10.6 s, or 83 and 105 MB/s |

A backup's profile is flat: RocksDB and zstd, then the file system. A restore spends 58% of its CPU in RocksDB's
compaction, flushes and the store's writer, so a faster one needs a bulk path in the store.

The first three-day script ([since replaced](unattended-run.md)) passed on its first run: 4 encrypted fulls of 20 to 50 s against a retention of 10 s, and 28
incrementals, to SeaweedFS. The collection held 29, 59 and 60 MB at the ends of the days. All ten restores matched the
clients' record of 82,076 writes.

## Millions of checkpoints

Checkpoints are JSON rows in the metadata group, one piece for each range or file. A 40 TB backup that compresses by
half has 2.5 million. A throwaway program built that many rows as the leader holds them (14,000 ranges, 240 lanes,
24-byte keys), under ZGC: they took 2,014 MiB of heap.

| Option | Why not, or why |
|---|---|
| Larger files (reasoned) | A lane checkpoints every four seconds, so 240 lanes make 1.3 million rows in six hours whatever the size |
| A binary row (reasoned) | A few times smaller, but still in every metadata snapshot |
| Summaries | Chosen. Each 2 MiB of rows becomes one row with their joined extents and totals. A backup's pieces go to a sorted list in its collection, and publishing merges the lists |

The same program then held 52 MiB, and published the 181 MB catalog in 12 s with a 384 MiB heap. The catalog is still
built in memory, and deleting a backup still lists its folder whole (calculated: 80 bytes a file). No cluster has run a
job of that size; `SummaryTest` reaches summaries with long keys.

Summaries have a table of their own. Had they been checkpoints without a place, a coordinator of the first release
would have published them as empty stretches. Now it does not see them, and repeats their work. A later coordinator
notices the overlap and drops the summaries. That path was reasoned through, and has no test.

## The exact rules in 0.8.0

The manual leaves these details out, since no user acts on them.

A job moves work to another replica if a node is dead or far behind the others, or if its disk or the destination has not answered it for 20 s.
Rounds then avoid that node for five minutes. They also avoid a node that has failed a round, for example because its key file is wrong.

When its share ends, each node logs how much it exported, and how much of the time it waited for each thing below.

A job can be paused, resumed and cancelled until it starts to write its manifest or lift its fence. A backup that has
tried to write its manifest for a minute can be cancelled again. Its files stay, since the manifest may yet appear. A paused job still
holds its history. At most 32 jobs are unfinished at once. The newest 500 ended ones are listed for 14 days, and each collection's newest backup for good.

| The destination | The job |
|---|---|
| Is down, throttles, is unmounted or full, or no credentials can be fetched | Waits, with pauses of up to 8 s. Repeated uploads count against `export.rate` |
| Refuses the credentials or rights, or the key file cannot be read | Waits for you to mend that |
| Is slow | Writes smaller files, and gives each more time |
| Hangs | Waits. It keeps no thread that another collection needs, and other backups go on with smaller files |
| Cannot be read or written from one node | Goes on with the others. A scheduled backup also begins without a minority that lacks the share or the key file. If the failing node leads the metadata group, it hands the lead to another. That one must reach this collection, and all that the old leader reaches |
| Lacks conditional writes | Is refused at its start |

`status` warns of a job that has been held up for a minute. A job that you start by hand is stricter until it has begun, since its
URI may be mistyped. A refusal by any node then ends it at once. So does an outage of 30 s, unless some listed job has reached that collection.
