# A restore that writes each copy once

## The problem

Restoring 560 MB into three new nodes of three cores took 5.8 s on a quiet machine. On a shared one it took 49 CPU
seconds and wrote 5.3 GB: each replica zeroed new log files, logged the rows, hashed them into a memory table, sorted
them and wrote a run. The profile was flat: the JIT compilers 29%, the store's writer 15%, the network thread 12%,
flushes 11%, the control loop 9%, the range loop 8%. Reading the backup was 6%. No single fix would have helped.

## Options

Only the last was built. The others were reasoned about.

| Option | Why not |
|---|---|
| Keep the log's entries, and apply them straight to segments | Every replica still expands and compresses every row, and writes it two or three times |
| Put finished segments in the log | Two or three writes again, and megabytes in front of other ranges' entries and fsyncs |
| Each replica builds its files from the backup | Three times the work and the reads from S3. A replica that was down needs a backup that may be gone |
| **One node packs a file and sends it to every member; the log gets its name** | Chosen (4bd3b98). [docs/storage.md](../docs/storage.md#parcels) describes it |

Four things had to be decided for it:

- **Timestamps.** A file is packed before its entry has one. Choosing it in advance would put rows below a sealed
  timestamp, and the comparison of replicas relies on that never happening. So rows are stored with 0, and stamped as
  their block is expanded.
- **All members, or a majority?** With a majority, a replica that was down would have to discard the whole range and
  be copied, and could not lead meanwhile. So a range with a member missing uses the log, which erasing needs anyway.
  A node of the older release refuses the call, so the same rule makes a rolling upgrade safe.
- **Where the file lies among the layers.** It must become durable together with the applied index, so it rides on the
  open memory table, just beneath its rows. A table that already has a row in its span is frozen first.
- **At most once.** A repeated entry would find its file taken on every replica, and all would ask for a copy. So a
  leader proposes only a file that it holds and has not proposed.

## What else changed

| Change | Effect |
|---|---|
| No wait for leases to spread, when every node already has the range | That wait took 0.5 and 1.0 s in two timelines |
| Backups are read in place, with reused zstd contexts | The packing threads fell from 28% to 18% of the profile. With 16-byte values, 28 CPU seconds became 16 (one run each) |
| 12 lanes a node in place of 8 | 2.8 GB took 6.2 and 5.6 s against 6.9 and 7.4, on a shared machine |
| Parts of 2 or 4 MiB in place of 1 | No difference beyond the noise, so not kept |

## Before and after

Three new nodes with three cores each on a quiet machine, from the command's start to its end, with the fingerprint
checked every time. Medians of three, and the worst run in brackets. The later commit predates reading in place and the
12 lanes.

| 256-byte values | 93a8798 | de3935e |
|---|---|---|
| 560 MB, MB/s | 96 (95) | 230 (190) |
| 2.8 GB, MB/s | 174 (171) | 442 (442) |
| 2.8 GB, the nodes' CPU seconds | 117 (121) | 43 (43) |

The rest are single runs on a shared machine.

| Case | Result |
|---|---|
| 560 MB and 2.8 GB at d4c7798, twice each | 214 and 212 MB/s; 462 and 446 MB/s |
| 2.8 GB with two incrementals; 2.1 GB of 1 MiB values | 429 and 421 MB/s |
| 400 MB of 16-byte values | 141 MB/s, or 3.5 million keys a second |
| Two new nodes and one of 93a8798 | Exact, at 75 MB/s, all through the log |
| Four prefixes of 280 MB in turn, beside 30,000 operations a second on other keys | The jobs took 1.7, 0.8, 0.8 and 0.9 s; with 93a8798, 5.4, 2.2, 2.4 and 2.1 |
| That traffic's worst five-second write p99 | 65 ms, against 185 with 93a8798 and about 11 without a restore |
| Uniform reads in the first five seconds after a restore | 514,000 a second, against 310,000 |

## A second pass, for 0.3.0

All figures here are from a shared machine with a load average of 40 to 90, where one run in three was off by a tenth or
more. Each is of three new nodes of three cores, from the command's start to its end, with the backup in the page cache.

| Three alternating runs | d73768f | With the changes below |
|---|---|---|
| 560 MB, seconds | 2.60, 3.32, 2.90 | 2.33, 2.57, 2.82 |
| Its CPU seconds | 14.9, 20.4, 19.0 | 14.0, 15.8, 16.8 |
| 2.8 GB, seconds | 6.41, 7.18, 6.96 | 6.41, 4.52, 6.61 |
| Its CPU seconds | 44.5, 50.0, 47.8 | 43.6, 29.2, 45.4 |

The runs overlap. The first run of `bench/compare` on a quiet machine gave 208 MB/s for 560 MB, which is no gain.

| Change | What was seen |
|---|---|
| A full backup's rows are offered a block at a time, without merging or copying | The packing threads took 7.4 CPU seconds for 2.8 GB, against 9.0 |
| A part goes to the socket's buffer without a frame for each peer | The control loops took 6.3 against 8.5, in the same two runs |
| `dontinline` for `Locale.forLanguageTag` | Jackson's start maps every locale in a stream. C2 later spent 0.4 to 0.8 s, twice, on inlining that into `Stream.map`, while the packing loop waited in its queue |
| The codecs of jobs are prepared as a node starts | 2.49, 2.11 and 2.31 s against 2.40, 2.77 and 2.62 |
| The command polls every 1% of the time so far, not every 5% | Calculated: 2% sooner on average |
| Not kept: parts of 3 MiB, also with 6 lanes; G1 or Parallel; higher thresholds for C2 | No difference beyond the noise |
| Not kept: an AOT cache for nodes, trained on a restore | 2.50 and 2.35 s against 2.30 and 2.54 |
| Not kept: no C2 at all | The job took 1.86 s against 2.46, but a serving node needs it |

## Beside traffic

A restore at full speed takes every core and much of the disk. Feedback alone comes too late: 50 slow milliseconds
spoil a five-second p99. So on a node that takes writes it starts at 31 MB/s, gains 15% every 200 ms while 99% of them take
under 15 ms, and otherwise loses 40%. The exports' throttle was not reused: it aims at a backup that nobody notices, and
someone is waiting for a restore.

Prefixes of 280 MB were restored in turn into a serving cluster. Each line is one run on the shared machine.

| Operations/s | Throttle | Write p99 of each five seconds with restores, ms | Seconds for a prefix, after the first |
|---|---|---|---|
| 100,000 | None | 159, 65, 49 | 0.6 to 0.9 |
| 100,000 | Adaptive | 26, 24, 13, 14 | 1.9 to 2.7 |
| 250,000 | None | 170, 94 | 0.7 to 1.0 |
| 250,000 | Adaptive | 122, 29, 18; and 31, 34, 58 | 2.3 to 2.9 |
| 250,000 | Adaptive, and packing steps aside (kept) | 56, 16, 20; and 26, 26, 126 | 2.2 to 3.3 |
| 300,000 | Adaptive | 112, 32, 30, 33, 89 | 1.9 to 3.1 |

So 50 ms held at 100,000 operations/s, and is not shown above that. Windows before any restore reached 72 ms there, so
some of the spikes are the machine's. Those of a node's first restore are probably compilation, but were not traced.

## Still missed

The goal is 500 MB/s for 560 MB, and twice Ignite's 1,060. Ignite copies each node's own files into a running cluster of
the same shape; this restore changes the format, the timestamps and the placement, on new JVMs.

500 MB/s leaves 1.1 s. In one timeline the command made its call at 0.28 s, and the first row was packed at 0.81 s. Nine
cores were then busy to the end. Of about 14 CPU seconds, the compilers take 5, the control loops 2.3, packing 2.1, and
receiving, storing and the range loops 1.2 each. A warm node restores 280 MB in 0.6 s, beside traffic.

Two designs would reach it, and neither was built:

- **A cache of compiled code.** Java 25's holds only classes and profiles.
- **Serving from the backup's own blocks.** Each replica would fetch and check its sections, list them unopened, and
  repack them in the background. A restore would then be a file copy, as Ignite's is. Until repacked, a read would
  expand 64 KiB of zstd with no filter to spare it, and a chain would need a layer for each backup.

Copies for a new replica do not use parcels. They carry many timestamps, go to one node, and are held to
`replication.transfer-rate`, so sharing the path would have meant a second kind of parcel.

## Wrong guesses

- **The disk would set the pace.** It did on the shared machine, where three `dd`s got 480 MB/s of synced writes
  together. The quiet one gave 1,700, and there the restore was short of CPU.
- **A fixed number of lanes bounds memory well enough.** With 4 MiB values, nodes with 256 MiB of heap ran out of it,
  before this change too. Lanes now follow the heap's size.

## In 0.4.0

Parcels land in the oldest run when nothing overlaps them, and stay there: a restore writes 1.51 GB for each GB, which is
three compressed copies. Its CPU was profiled but **not reduced**, and the goal of 4 seconds a GB is missed. For 1.4 GB into new
nodes on an overloaded machine, `bench/bulk-costs` gave 31, of which 14 was compiling. Packing took 3.9, the jobs' loops
3.4, the network loops 2.9, the range loops 2.9 and writing 2.4. About half of that is in the kernel, for sockets, the page
cache and waking threads, since each part passes five threads on each replica. Direct writes, and parts that go from the
network loop straight to the disk, were not tried. Copies now go as files too: see [copying-files.md](copying-files.md).

## From S3, in 0.5.0

A profile of 2.8 GB into three new nodes, from SeaweedFS, on a shared machine with a load of 65 to 145. That about doubles every
figure, and the compilers' 9 CPU-seconds a GB are a fixed cost that a real restore spreads over far more. Each change has its own
stacks, so one profile before and one after give each gain by itself, in CPU-seconds for a GB of keys and values.

| Part | Before | After | Change |
|---|--:|--:|---|
| Fetching | 3.7 | 1.7 | One request for a file of up to 4 MiB, where it took three, into one array, where the SDK copied it three times (6bab8ddf) |
| Writing three copies | 2.1 | 1.1 | Direct writes once the store has outgrown the page cache, which here was half of the time (f6813513) |
| Expanding and packing | 3.0 | 2.4 | None, so this shows how the machine differed |
| The jobs' and network loops | 4.8 | 3.8 | None. Sockets, and copying in and out of their buffers |
| All but the compilers | 20 | 14 to 16 | |

The libraries and the kernel's copies alone come to about 4 on that machine: zstd 0.25, LZ4 0.8, the filter 0.3, and 0.53 GB sent
twice and written three times. The rest is spread over the calls for each part, in code that is not compiled yet.

| Not kept | Result |
|---|---|
| Steps of 2 or 4 MiB, again | The loops' time fell by under a tenth, against the compilers' as a yardstick |
| LZ4 with an acceleration of 2 | Saves 0.2, but JSON then takes 3.7% more of every disk for good |

### On more than three nodes

Every earlier profile was of three nodes, where nothing can move. On six, a restore wrote 1.86 GB for each GB and not 1.51.

- **Restored rows counted as load.** Placement saw a few very busy ranges, the ones that lanes were filling, and moved them.
  A range with a learner takes no parcels, so its rows went through the log, and were copied as well. Without that load
  (92251c1e) it wrote 1.52, took 10.9 s for 16.6 in one run each, and ended with 12 or 13 leases on each node, not 7 to 18.
- **One refused part sent its lane through the log.** A node refuses parts while too many wait for its disk, and the log gives
  it several times the work. The sender now waits. This was found by reading, and no run here was refused.

### The source's ranges

A restore cut the keys by size alone, so [the drill](disaster-drill.md) turned 2,796 ranges into 144. A full backup now saves where
its ranges start, and which an operator made. Six nodes restored 2.8 GB from 1,461 ranges, one run each:

| Option | Seconds | CPU-seconds a GB | Leases on a node at the end |
|---|--:|--:|---|
| By size alone: 73 ranges, from S3 | 10.9 | 33 | 12 or 13 |
| All of the source's ranges before loading (2123bdd4, with 92251c1e) | 18.6 | 51 | 235 to 251 |
| **Twelve of them for each node before, and the rest once the keys are open** (9a591201) | 10.5 | 33 | 236 to 260 |

The loser makes a small file for each range, and each range opens every backup of its chain. A standby would also have paid for
its ranges in every round. Splitting moves no data: 1,430 splits took 2 s. A standby makes them as it is promoted.

The starts are in the manifest, which is signed and encrypted already. A file beside it would have been smaller to list, but
an older coordinator would have swept it away. Only fulls have them, so a restore gets the ranges of its chain's first backup.

**Still missed.** `bench/bulk-costs --uri` restored 2 GB at 337 MB/s for 26 CPU-seconds a GB, 11 of them in compiling, in one run on the
shared machine. The goal is 4. Whether the ranges mend the first seconds of a promoted standby has not been measured.

## In 0.7.0

`bench/restores`, with three new nodes of four cores and 4 GiB heaps on one disk. The cores were their own, but the machine's load was
60 to 170, and **every figure is one run**. Differences under a quarter show nothing. The disk took 1,180 MB/s, which allows a restore of 830 MB/s.

### Who packs

5 GB from a folder. Each of the first three rows adds one change to the row above.

| | Seconds | CPU-seconds a GB | Packing | Jobs' and network loops | Writing | Compilers |
|---|--:|--:|--:|--:|--:|--:|
| One node packs and sends | 8.3 | 13.7 | 2.5 | 3.4 | 1.9 | 3.9 |
| Direct writes from the first byte | 8.7 | 12.9 | 2.4 | 3.3 | 1.3 | 3.9 |
| Steps of 4 MiB | 7.9 | 11.9 | 2.6 | 2.9 | 1.2 | 3.2 |
| The same, but each replica downloads and packs for itself (52400006) | 10.9 | 16.4 | 9.0 | 1.0 | 1.0 | 2.8 |

Downloading three times saves 1.9 on the loops, and adds 6.4 for packing. It would also triple the requests to a bucket, which are
the larger cost there. So one node still packs.

Larger steps were kept, where the memory allows them. Direct writes still begin only once the store outgrows the page cache. A store that
fits would otherwise serve from the disk after a restore, and from memory after writes. What was kept then took 9.9 s and 15.0 CPU-seconds
a GB at a load of 158, which is worse than the first row. At 2 GB it took 4.2 s and 16.4, against 0.6.0's 5.4 s and 21.1 just before.
So the gain of larger steps is not proven.

### A voter that is away

The first design sent such a range through its log. Now a majority takes the parcels, and the absent voter is copied when it returns.
For 2 GB with one node dead:

| | Seconds | CPU-seconds a GB | GB written for each |
|---|--:|--:|--:|
| 0.6.0 | 15.7 | 48 | 3.05 |
| Parcels to a majority (c9d6abed) | 4.2 | 11 | 1.0 |

Any majority is not enough. If A and B take one parcel, and A and C the next, then B and C both throw the range away. So the leader
logs such a parcel only once its holders have applied all earlier ones. It also requires the fence to cover the whole range, or the
voter might throw away a client's write that a holder has yet to get.

The price is that the returning voter needs a copy before it counts, however small the restore was.

### From a bucket

An encrypted full of 5 GB and 24 incrementals, at 30 ms a request:

| | Requests | Seconds | CPU-seconds a GB |
|---|--:|--:|--:|
| Before | 4,930 | 20.9 | 27 |
| Lanes share catalogs and indexes; six lanes with twice the memory; decrypting without copies (36aeae99) | 3,093 | 20.1, 19.8 | 27, 24 |

Those three were not measured apart. Fewer requests were expected to save time, and did not. In the last run, 3 s passed before
any node began to load, and for the last 6 s only a few lanes made requests. The compilers took 7.4 CPU-seconds a GB.

### Missed in that pass

- **5 CPU-seconds a GB.** Packing takes 2.5 of 12 to 15. The compilers take 3 to 4, which a larger restore would spread further. No warm node was measured.
- **A bucket within 20% of a folder.** It takes twice as long. Lanes that run out of work should take half of another's extent.
- **A write p99 of 50 ms beside traffic.** With 57,600 payments operations a second, it was 6 to 8 ms before the restore. During it, eight of 14
  windows were over 50 ms, and the worst had 151. The restore went at only 26 MB/s a node. The generator shared the nodes' cores,
  and another benchmark was loading the same disk, so the cause is not known.
- **Ignite at 5 GB,** nodes of eight cores, and the speed of serving after a restore were not measured.

## Every CPU-second, later in 0.7.0

### Where they went

A profile of 5 GB into three new nodes (c4ead162, async-profiler with kernel stacks, on the shared machine), in CPU-seconds for a GB of keys
and values. The floor is what that step took, there or alone in a small program, when nothing was copied or cold.

| Step | Took | Floor | What the rest was |
|---|--:|--:|---|
| Reading the backup, and its checksums | 0.45 | 0.2 | A new array for each read, and its page faults |
| zstd | 0.24 | 0.2 | |
| Rows: order, hash, filter, copying | 0.8 | 0.5 | A buffer that grew anew for each parcel |
| LZ4 | 0.92 | 0.35 | Looking for matches in noise |
| Giving way | 0.5 | 0 | Waking a network loop every 0.5 ms, on nodes without a client |
| Sending twice | 0.9 | 0.5 | A copy for each peer, in writes of 128 KiB |
| Receiving twice | 1.7 | 0.3 | Netty grew, zeroed and copied a buffer several times for each frame, and then copied it to a new array |
| Writing three times | 2.1 | 0.15 | Another copy, the page cache, and a sync for each 2 MiB |
| Calls, Raft entries, timers, the collector, other cold code | 5.2 | 0.3, a guess | Mostly code that runs too seldom to be compiled. No method stood out but JSON, with 0.4 |
| Compilers | 4.6 | 0 | About 800 methods a node in C2, most of them of Netty, Jackson and the JDK |
| All | 17.4 | 2.5 | |

Three suspects were innocent. There is no native call or object for a row: LZ4 is called once for 8 KiB. Ingesting costs 0.2.
And nothing is compacted afterwards.

### What each change gained

The same build differed by half from one minute to the next on the shared machine. So a gain is that of its own threads or stacks, between two runs
in which unchanged ones agreed within a tenth. One run each, unless the row says otherwise.

| Change | CPU-seconds a GB |
|---|---|
| Parts stay in reused direct memory, and the socket is read straight into it (b1fcd24a) | Sending and receiving loops, from 4.15 to 2.96. Clients' loops no longer read any cargo |
| Packing gives way only while its rate is limited (the same commit) | Packing threads, from 2.87 to 2.60 |
| LZ4 with an acceleration of 7, if a trial on one block in 64 loses under 2% (3ccad36c) | From 0.88 to 0.41. The files grow by 1%. Flushes, compactions and copies use it too. JSON would grow by a fifth, and so gains nothing |
| Huge pages, and one direct write for a part (9d4d64a0) | In a small C program, twice each: from 0.26 to 0.08 for each GB written, and from 1,330 to 1,820 MB/s to 1,960 to 2,460. Huge pages alone gave 0.17, and 2 MiB writes alone 0.18 |
| The full backup stays out of the merge's queue (67202196) | Merging 24 incrementals, from 1.09 to 0.77 |
| Planning opens no index of a small incremental's files (81323e76) | 2,652 requests became 2,202, for 2.8 GB |
| A lane packs while its last part is on its way, so fewer lanes share the memory (1cec2ced) | **Not measured by itself.** A heap of 1 GiB now has parts of 2 MiB, not 0.5 |

### Before and after

A quiet machine, three nodes of eight cores with heaps of 4 GiB on one disk, 5 GB, from the command's start to its end. Every run is listed.
`--memory-limit 6G` makes the stores outgrow the page cache, as real ones do. The later commit lacks only the change to planning.

| | c4ead162, MB/s | After | c4ead162, CPU-seconds a GB | After | Of which compilers |
|---|--:|--:|--:|--:|--:|
| New nodes | 931, 819 | 1,028, 1,087 | 11.2, 11.5 | 8.7, 7.5 | 3.1, 2.5 |
| The same without the limit | 879 | 1,077 | 10.8 | 8.0 | 2.6 |
| Their second restore, with `--into` | 679 | 714 | 7.3 | 5.1 | 1.0 |
| Encrypted, with 24 incrementals, from a bucket at 30 ms | 373 | 502 | 19.2 | 13.8 | 5.3 |
| What the disk alone allowed | 2,084 | 2,140 | | | |

Why the second restore was slower there is not known. On the shared machine it took half as long as the first, at 803 MB/s on six cores in all.

Beside 57,600 payments operations a second, on nodes of four cores, the windows' write p99 was 3.3 and 4.1 ms before the restore, and then 13.1, 5.6,
5.8, 5.6, 5.3, 4.4 and 4.1. The restore went at 47 MB/s a node. The earlier commit was not run there, so the 151 ms above may have been only the busy machine's.

With TLS, on the shared machine, a second restore took 9.1 CPU-seconds a GB, against 5.3 without. Sending and receiving took 1.5 and 1.4, each on one
thread of a node. That would limit a node to about 700 MB/s.

### Not kept

| Option | Result |
|---|---|
| C2's thresholds ten to twenty times as high (flags only) | The restore's C2 fell from 2.9 to 0.5, the largest gain of all. But two new clusters then served the same traffic side by side, and that one used 9 to 16% more CPU from the 45th second to the 105th. Compiling is about 5 CPU-seconds a node, once, and a real restore takes thousands. Every restart would have paid for a benchmark's figure |
| Lower thresholds for AES-GCM, whose instructions only C2 uses | Saves half a CPU-second, once |
| `fallocate` before direct writes | Half the speed, for the same CPU |
| `sync_file_range` in place of a sync for each 2 MiB | 0.32 against 0.33 for each GB in the second run. In the first, they took 1.3 and 3.6, probably because the VM had never touched those pages |

### Still missed

- **5 CPU-seconds a GB** is reached only by a node's second restore, and just not (5.1, or 4.1 without compilers). Packing is 2.1 of that with its reads, sockets and calls 1.1, and writing 0.3.
- **800 MB/s a node, or 80% of the disk.** It is 350, and 50%. The nodes used a third of their cores. In timelines on the shared machine, a quarter of the time passed before the first
  byte was written: the command's start, six rounds of splits, and fences, all in cold code. Nothing larger than 5 GB was run.
- **A bucket within 20% of a folder.** It still takes twice as long. The SDK took about 4 ms of CPU for each request while cold, and doubles the compiling. Nearly a third of the time passes
  before the first byte, since the coordinator opens the collection twice and then each node loads the SDK. A heap of 4 GiB has room for three lanes of such a chain, and all twelve
  need about 20 GiB. Larger heaps were not run.
- **Ignite at 5 GB has no figure.** `bench/compare --rows restore --keys 18000000` was given too little time. Ignite had not loaded its keys after 315 s. Stillframe and
  its 0.6.0 took 79 and 95 s to load, and were stopped at 110 s, before their restores had ended.
