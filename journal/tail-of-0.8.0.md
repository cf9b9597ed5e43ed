# The tail of 0.8.0

## The problem

The main number, write p99 beside the first full on cold data, had gone from 8 to 11 ms in 0.6.0 to 19 to 34 in 0.7.1. A trace of 0.7.1 blamed bursts of upkeep, a loop that spun
on a background thread, a log batch of six trips, and a get that read only after its confirmation. The goal is half of 0.6.0's figure. **It is not met.**

## Method

Three nodes of four cores, with 1 GiB heaps and 2 GB limits, held 24 million keys and served 57,600 payments operations a second beside fulls. That is a third of the real size, and only for trials.
One cluster changed its settings every five seconds, in shuffled order, on a VM of 32 cores that ran nothing else. The switches and the runner are in `e0e9a585`, `a48badff` and `65bc49bd`.
Cells list each window's write p99 in ms. **Only rows of one table compare,** and a gain of under a quarter is unproven. CPU is µs an operation, over all threads.

These hosts are slower than the one that gave 0.6.0 its 8 to 11 ms: the nodes were two thirds busy. A VM whose other cores were full lost up to 23% to its host, and gave a p99 of hundreds of ms. Nothing could be timed there.

## Where it stood

With [one sync for a batch](one-trip-for-a-batch.md), queues that never spin, and reads during the confirmation:

| Later fulls | Windows | Median write | CPU | Network | Range loop | Lookups | Writer |
|---|---|--:|--:|--:|--:|--:|--:|
| 0.6.0 | 8.5, 7.6, 10.7, 6.8, 7.8, 7.3, 6.7, 10.8 | 4.0 | 117 | 33 | 16 | 25 | 8 |
| 0.8.0, three runs | 14, 17, 12, 15; 18, 23, 20, 13; 34, 17, 24, 18 | 6.0 to 7.1 | 138 to 150 | 39 | 28 | 27 | 10 |

A write's mean stages were 0.5 ms to arrive, 0.9 to hear the time, 2.3 for the leader's sync, 0.8 more for a follower's, 0.6 to apply, and 0.9 in the rest. 0.6.0 has no second of those, and synced in 1.6.
The slowest 1% were slow in every stage, by about twice. So **the tail here is the body, stretched by how busy the cores are,** and not a few stalls. The range loop's extra 12 µs are mostly questions and answers.
That led to the work on [gets](cost-of-a-get.md) and [garbage](garbage-of-writes.md).

## Each change by itself

| Change | Without | With | Kept |
|---|---|---|---|
| Read while confirming | Median get 3.2 ms, write 8.2 | 2.2, 7.8. p99 alike | Yes |
| Queues that never spin | | Not timed. The spins were 22 in 18 minutes | Yes |
| The log's writer at nice -10 | 14, 12, 12, 11, 13 | 14, 11, 11, 11, 11 | Yes, for its [own measurement](one-trip-for-a-batch.md#the-tail) |
| Upkeep at nice 10, a third of the cores idle | 14, 11, 11, 11, 11; get p99 5.3 | 14, 12, 14, 15, 12; 6.3 | No |
| The same, a fifth idle | 25, 19, 26, 24 | 20, 15, 17, 22 | Yes |
| Upkeep in the idle class | 19, 16, 18, 21 | 16, 18, 24, 13 | No |
| All serving threads real-time | 19, 16, 18, 21 | 16, 13, 15, 14; CPU +10% | No |
| Ask only one follower | 14, 17, 12, 15 | 12, 17, 12, 11; CPU -2 | No |
| The range loop never rests, and asks every 0.4 ms | 14, 17, 12, 15; median 6.0 | 15, 12, 14, 17; 4.5; CPU +19 | No |
| G1 with huge pages, in a run of its own | | 27, 28, 18, 22, and three pauses a second of over 2 ms | No |
| Compact headers, or huge pages for code and `malloc`, on one node of three | | No less CPU than the others | No |

- **Lowering upkeep was expected to be the largest gain.** It helps only on a full node. With a core to spare it lengthened the gets' tail in both pairs, probably since a flush holds the cache's locks. So `Upkeep` acts only while no core is spare.
- Real-time threads gave the best p99, since Linux moves them to a free core at once. But a loop that is behind then starves the kernel's own threads on its core: one window had 214 ms, and a stall of 590.

## Rests

| Rate | Idle with rests | With rests | Without | Median write | CPU |
|---|--:|---|---|---|---|
| 28,800, beside a full | 47% | 8.0, 7.2, 9.5 | 6.0, 6.8, 5.7 | 4.3 to 2.5 | 220 to 287 |
| 57,600, alone | 43% | 14, 12, 17, 14 | 11, 8.4, 13, 11 | 6.2 to 3.8 | 119 to 147 |
| 57,600, beside a full | 33% | 14, 13, 15, 12 | 14, 13, 20, 16 | 6.7 to 5.5 | 140 to 160 |

Rests always cost the median, and pay in the tail only once under a quarter of the cores would be idle without them. So loops now begin to rest there, and stop above 42%. A quota counts as the number of cores.
The half millisecond between a leader's sends made no difference to the median (5.1 ms with it, 5.5 without), and stays.

## The stall after a load

The first full after a load had been far worse than later ones. At a third of the size, the full was not to blame. At real size [it seems to be](#at-real-size). In three loads of three, one window 30 to 45 s after the load had a p99 of 123 to 549 ms, *before* the full began.
A bare sync beside the nodes then had a p99 of 28 to 53 ms, so the disk stalled. Earlier runs began their full at about that time.

| Guess | Evidence |
|---|---|
| The export's code is cold, and throws compiled code away | It cost 39 compiled methods and 180 classes, with no stall to match |
| A compaction deletes its files at once, and the file system discards them | Seen on a smaller store: 134 MB in one step. But a look at one node during a stall showed only 51 MB, some seconds later |
| The host's own disk, after many GB of new blocks | Not ruled out. One load by 0.6.0 had no such stall |

Files are now deleted a few at a time. The one load with that had a worst window of 25 ms and a quiet probe, but it reused blocks of the load before. So the cause was not proved, and [it was none of these](#the-stall-was-the-builds).

## Other wrong guesses

- Safepoints of 110 ms looked like the cause. All but a fraction of a millisecond of the long ones that we read was "leaving": the JVM's thread had woken the others and lost its core.
- Two clusters of the real size do not fit in 80 GiB. Both refused requests (43,000 for 0.6.0 and 317,000 for 0.8.0, with a stall of 20 s), most likely for want of disk, and the worst windows of 23 and 124 ms say nothing.

## At real size

Before this work, on a noisy host, 0.8.0 and 0.7.1 in turn had 97, 209, 30 and 72 ms.

After it, 0.6.0 and `b90c3e5a` ran in turn, twice each, with 77 million keys. No request failed. **0.8.0 was the worse in both pairs.**

| In run order | 0.6.0 | 0.8.0 | 0.6.0 | 0.8.0 |
|---|--:|--:|--:|--:|
| **Worst window beside the first full, ms** | **285** | **471** | **49** | **260** |
| Stolen by the host in that window | 17% | 11% | 6% | 0 |
| Each window beside the full, ms | 51, 285, 37, 76, 26, 20, 13, 13 | 159, 293, 110, 158, 82, 471, 21, 23 | 13, 49, 14, 13, 13, 14, 25, 25 | 260, 39, 60, 32, 106, 22, 17, 14 |
| Worst window with no backup, ms | 332 | 216 | 17 | 20 |
| Median write, ms | 6.5 | 14.2 | 6.5 | 8.3 |
| Serving CPU, µs | 97 | 122 | 100 | 111 |
| Collector's CPU, µs | 13 | 9 | 5 | 18 |
| The load, s | 350 | 369 | 281 | 379 |

The host spoiled the first pair. **The last run's 260 ms is the node's own:** nothing was stolen, the probes were quiet, and it came in the full's first five seconds. It is not traced. The collector took
over three times its CPU in the trials, half of it for the old generation. So the heap is probably short at this size, where index pages fill their cache, and the export's start causes allocation stalls.
Two changes here could make that worse, and neither was timed at this size: `Upkeep` lowers the collector just when no core is spare, and the export's spare buffers stay in the heap.

The mistake was to tune on a third of the data, which never filled that cache. The next trials had the real size, with the collector's log and `why-slow`.

### The heap was short, but not for that reason

A first full after a load had windows of 20, 85, 181, 17, 15, 17, 18 and 16 ms. A histogram then showed 460 MB of [a compaction's past runs](bugs/past-runs-fill-the-heap.md). The second run has that mended,
and [the export's files off the heap](export-memory.md). Its first four windows have no backup, and so show the former alone.

| One load each | Before | After |
|---|---|---|
| Write p99 with no backup, ms | 24, 18, 16, 17 | 18, 11, 10, 10 |
| Beside the full | 20, 85, 181, 17, 15, 17, 18, 16 | 16, 16, 175, 74, 12, 12, 14, 13, 13, 12 |
| Collector, µs an operation: with no backup; at worst beside the full | 6 to 9; 26 | 5 to 8; 9 |
| Most alive in the old generation, MB | 436 | 291 |
| Allocation stalls; the longest, ms | 97; 129 | 3; 3 |

### The stall was the build's

The window of 175 to 181 ms was left, with a bare sync's p99 at 22 ms. The disk's counters showed about 500 MB written in a second, with a full queue, while no thread of a node was busy.
We suspected the log's new segments, receipts that expire, RocksDB and the host. A bare writer of 130 MB/s met no stall in 75 s.

A watch of `/proc/meminfo` ended it: 400 MB were dirty throughout, and then 3. They were Maven's downloads and jars. That machine lets dirty pages lie for ten minutes, and a build and a load take about as long.
So it looked as if the stall followed the load. The benchmark now calls `sync` before it begins, for every release alike. Earlier figures of a first full from such machines may hold that stall, whichever release they are of.
The paced deletion of files was built against it in error. It stays, since a discard did hold up syncs on a smaller store.

Another stall, of 80 to 150 ms in each trial's first window, came with the runner's first look at the metrics: a network loop loaded 165 classes. HTTP now has a loop of its own. That was not timed again.

### Rests, idle cores and the log

Later fulls at real size, with the settings changing every five seconds. The two halves are two starts, and the second has the mended heap.

| | Windows | Median write | Get p99 | CPU |
|---|---|--:|--:|--:|
| As it was | 21.5, 13.0, 12.2 | 6.0 | 5.8 | 142 |
| The log's writer begins the next batch itself | 13.6, 12.9, 13.8 | 5.8 | 6.0 | 139 |
| That, and the range loop never rests | 12.1, 13.1, 11.7 | 3.6 | 6.2 | 158 |
| That, and the network loops never rest | 15.9, 17.7, 10.5 | 4.1 | 8.2 | 162 |
| Upkeep is never lowered | 12.5, 13.3, 11.4 | 5.9 | 4.9 | 134 |
| Background threads stay in the idle class down to a fifth of a core | 11.5, 11.3, 11.5 | 5.6 | 5.0 | 135 |
| | | | | |
| As it was | 12.0, 10.8, 11.6 | 5.1 | 4.7 | 134 |
| The idle class as above | 11.6, 11.1, 10.2 | 5.0 | 4.8 | 132 |
| **That, and the range loop never rests** | 10.9, 9.7, 10.0 | 3.8 | 5.2 | 150 |
| That, and the writer begins batches | 10.1, 8.5, 8.5 | 3.6 | 4.8 | 151 |

- A write meets the range loop's rest five times or more, and the network loop's twice. So the range loops now rest only when under an eighth of the cores is idle. **That costs 18 µs an operation while cores are spare,** and takes a quarter or more off the median.
- Background threads stay in the idle class down to 0.4 cores, where it was 0.75. That value lies between the two that were timed: a fifth could leave an export below its least rate.
- **Chained batches (`35284f2a`) were not kept.** They save 0.2 ms, and their gain in p99 showed in one start of two. A batch could then be cut in the middle of a step that runs alone, such as a split, which nothing has had to expect.
- A soft limit of the heap, a core for each loop, and serving threads at nice -5 ran while the host stole CPU, and gave no figure. [The serving path](serving-path.md) has the designs that save work.

### Other states, and transfers

With 24 million keys, four windows beside the first full in each state, and one run. Traffic began 25 s before the full.

| State | Worst window beside the full | With no backup | Median write | Longest stall |
|---|--:|--:|--:|--:|
| Loaded | 10.2 | 9.5 | 3.7 | 34 |
| One node rebuilt | 9.3 | 9.0 | 3.6 | 32 |
| Aged | 10.0 | 8.2 | 3.9 | 24 |
| Restored into new nodes | 25.7 | 11.2 | 4.9 | 62 |

After a restore the compilers took 8 µs an operation, so serving code that was still being compiled is the likely cause. With transfers, windows had 23 to 55 ms in one start, and 16 to 21 in another.
The nodes were then three quarters busy, and `why-slow` gave 71% of the slowest requests' time to waiting for cores.

### Beside 0.6.0, after all that

0.6.0 and `7fc99033` ran in turn at real size, three times each. No request failed. **0.8.0 does not beat 0.6.0:** not by the worst runs, and not by the two in which the host stole next to nothing.

| In run order | 0.6.0 | 0.8.0 | 0.6.0 | 0.8.0 | 0.6.0 | 0.8.0 |
|---|--:|--:|--:|--:|--:|--:|
| **Worst window beside the first full, ms** | **155** | **16.0** | **12.0** | **305** | **38.1** | **26.6** |
| Stolen by the host in that window, % | 11.7 | 0 | 0.2 | 9.4 | 1.3 | 2.4 |
| A bare sync's p99 in that window, ms | 14.0 | 3.5 | 4.1 | 19.6 | 4.9 | 6.3 |
| Best window beside the full, ms | 14.8 | 9.3 | 7.4 | 12.2 | 11.7 | 10.8 |
| Worst window with no backup, ms | 80 | 14.9 | 8.4 | 26.9 | 15.0 | 18.7 |
| Median write, ms | 6.5 | 4.2 | 4.3 | 8.5 | 5.7 | 4.9 |
| Longest stall, ms | 276 | 45 | 49 | 483 | 106 | 59 |
| Backup, MB/s a node | 38 | 41 | 42 | 34 | 41 | 40 |
| Serving CPU, µs | 104 | 127 | 91 | 132 | 99 | 128 |
| The load, s | 467 | 357 | 278 | 321 | 299 | 342 |

No window shows a stall of the node's own any more. Every one of this mix over 37 ms had a percent or more stolen. But 0.8.0 takes over a quarter more CPU, half of that by not resting, and so has less to spare when the host takes some.
Whether rests should begin sooner then was not tried. After the first of its runs, the ledger's mix had 38.1 ms beside a later full and 23.8 alone, with nothing stolen. That is 2.4 times the other mix, where twice is allowed.

### What stops it near 9 ms

The slowest 1% of writes are mostly conditional updates, which are a cold get and then a put. With three nodes' 52,000 reads a second on the one disk, a get's p99 is 4.5 ms and a bare sync's 2 to 3.
A log batch makes three trips there, for its writes, the inode and the flush, and takes 1.7 to 2.1 ms on average with its wait for the batch before. So the mean of a conditional update is already 5 ms, the goal for its p99.
With a disk for each node, or a file system with a journal, it should be less. That was not measured.

## The release's runs

[Three more pairs](figures-of-0.8.0.md#the-main-number) met no stolen time, and gave 41.0, 14.7 and 26.5 ms against 8.8, 9.3 and 12.9. So blaming the host, above, was only part of the truth.
Without a backup 0.8.0 is as good as 0.6.0 in its worst window; the backup itself now shows. In the worst run a bare sync slowed from 2.5 to 8.8 ms along with the writes.
Two changes lie in that direction and were never timed alone at real size: exports write a folder's files past the page cache, on the nodes' own disk here, and range loops no longer rest. Both are guesses.
