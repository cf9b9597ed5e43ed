# A cheaper exported full: a miss

**Problem.** Since [a second replica confirms each page](bugs/backup-from-a-replica-that-differs-is-complete.md), an exported full costs about
10 CPU-seconds for each GB of keys and values. The aim was 4. **It is missed:** [streaming](#streaming-packs-61348cb2-and-a-calmer-probe-1e570ac5) took a quiet machine from 8.9 to 7.6, and gained nothing measurable at the rate of a backup beside traffic.

**Method.** Three nodes of three cores, with heaps of 1 GiB, backed up 2 GB to a folder on their own disk. About a quarter as many overwrites as keys made a full scan 1.3
times what it saved. The stores were dropped from the page cache before each backup, but would have fitted there, so they were not read directly as at real size. The nodes had their cores to
themselves, but the rest of the machine had a load above 100. The figures are all three processes' time, with nothing taken off for idling.

## Where it goes

The fourth backup after a start, unthrottled, at ae0092d9:

| Threads | CPU-seconds a GB |
|---|--:|
| Exports: both readings, and compressing | 6.5 |
| Java's compilers | 2.0 |
| The jobs' loop | 1.2 |
| The network, range and control loops | 1.1 |
| Writing files | 1.0 |
| **All** | **12.0** |

A profile of one node, on shared cores, was flat. The first reading with its compressing took 28% of the samples, and the second 20%. Within those, reading files took 14%, mostly in the
kernel, LZ4 4%, zstd 4%, packing rows 4%, the pages' checksums 3%, and asking whether the loops keep up 2.5%.

## Confirming pages together (ce3b6608, removed)

Each page costs a call, a wait on the other node's range loop, and a new opening of every run there. So one checksum covered consecutive pages, until they had 2 MiB or 250 ms had passed.
One start of each build, with its backups in order:

| CPU-seconds a GB | Unthrottled | Then at 40 MiB/s a node |
|---|---|---|
| A call for each page | 22.1, 14.4, 12.9, 12.0 | 19.0, 13.8 |
| A call for several | 20.7, 11.0, 11.9, 12.7 | 18.2, 17.5 |

That is within the noise, and it gives a replica more time to move before its pages are confirmed. **The wrong guess** was that throttled pages are tiny. They are a fortieth of
a second's rate, here 1 MiB, so only about half of the calls went.

## Shipping storage files (8b00476b, removed)

The prototype copied a stopped node's segment files with a checksum and a sync, and then made three copies of those. One run, on the same store:

| | Export | Files unchanged |
|---|--:|--:|
| The backup, CPU-seconds a GB | 12 | 0.94 |
| Its size, MB | 965 | 1,298 |
| Putting three copies back, CPU-seconds a GB | Not measured here | 2.9 |

The comparison flatters the files. The prototype had no JVM, no job and no second replica, and no node opened its copies. Files also hold other ranges' keys and versions after the backup's time,
which a restore would have to cut away. And replicas compact at different moments, so their files cannot be compared. A check as strong as today's needs the rows of two replicas,
and those two scans are most of the export threads' time. So the files would save compressing, or else the check. They were not adopted.

## Streaming packs (61348cb2), and a calmer probe (1e570ac5)

A page was packed whole, then checksummed, then compressed, and had left the processor's cache each time. Now each pack of 16 KiB goes on at once, in one buffer, in both readings. A batch needs no
memory for its page, so pages on a small heap are twice as large. And background threads ask the loops every 4 ms, not every 0.5, once 200 answers in a row were prompt.

A quiet machine ran the two builds in turn on one store: 840 MB, of which a full scans 1.2 times as much, on nodes as above. A throwaway script around `bench/bulk-costs` restarted them for each run.

| CPU-seconds a GB | Before | After |
|---|---|---|
| The first 4 to 5 GB after a start | 15.3, 12.4, 12.2 | 9.1, 10.0, 11.0 |
| The next 3.4 GB | 9.7, 8.9, 8.9 | 7.3, 7.6, 8.1 |
| Of that, the export threads | 5.4, 5.0, 5.1 | 4.3, 4.5, 4.8 |
| The jobs' loop, which has fewer pages | 0.76, 0.67, 0.68 | 0.47, 0.49, 0.54 |
| The network loops, which answer the probe | 0.33, 0.31, 0.32 | 0.20, 0.21, 0.24 |
| Then one backup at 40 MiB/s a node | 13.1, 11.8, 15.6 | 12.9, 13.4, 14.1 |

The two changes were timed only together. In profiles, packing, checksumming and copying took 0.66 times as much as zstd and LZ4 before, and about 0.3 with streaming alone.

**The machine matters more than either.** With direct reads, as at real size, the earlier build took 6.3 to 7.3 on six cores of the shared machine in a calm minute. A minute later the same cores took 10 to 13 for the build that streams.
So the 12 above is no baseline for 7.6. A first attempt on the quiet machine, with `bench/bulk-costs` itself, passed its time limit in all six runs and gave no figure.

## The roofline with two readings

The old roofline of 1 was for one reading of fresh data. This one is calculated for 1.3 GB scanned twice, from [the libraries' own speeds](backup-speed.md). The shares are of one node's profile with direct reads, after the changes.

| Part | Roofline, CPU-seconds a GB | Share of the profile |
|---|--:|--:|
| Reading, checking and LZ4, twice | 1.9 | 21% |
| Merging and packing rows, twice | 0.3 | 13% |
| zstd | 0.45 | 10% |
| Writing the files | 0.2 | 9% |
| Compilers | 0 | 17% |
| The jobs' loop | 0 | 8% |
| The other loops, and the probe | 0 | 15% |
| **All** | **2.9** | |

Those speeds were measured on a busy machine, so a quiet one's roofline is lower. Still, 4 needs nearly all of the last three rows gone. They follow time and pages, not bytes: code that runs once for each page is still being
compiled after 10 GB, and a paced backup pays for idling loops throughout. A full of hundreds of GB a node should lose the compilers' share. That was not measured.

## A node's first full

An earlier run gave a write p99 of 13 to 27 ms in the first five seconds, against 6.5 and 8.6 for 0.6.0. Two more runs of each, in turn, served 28,800 payments operations a second on nodes of three cores, and began a
full of 280 MB after 48 s. The worse of the two windows that it could have touched had 9.0 and 15.0 ms with 0.6.0, and 15.5 and 7.6 now. Windows without a backup reached 27 and 38 ms on that busy machine.
So no regression showed, and a small one could not have.

## Beside a noisy host

With 25% of each node's cores taken in bursts of 1 to 20 ms, the cluster served 28,800 payments operations a second on uniform keys, without an error. It was one run, on nodes that were under two minutes old.

| | Write p99 of each five seconds, ms | Median |
|---|---|--:|
| No backup | 64, 51, 48, 96 | 57 |
| A full that saved 28 MB/s a node | 91, 62, 79, 97 | 85 |

## Not tried

| Option | Why not yet |
|---|---|
| Checksum the second reading's rows without packing them | About 1% of the profile |
| Write a folder's files past the page cache | About 3% of it, and real collections are shares or buckets |
| Keep a hash of each value beside its key, apart from the values | The second replica would read about a tenth of the bytes. It needs a new store format. With no second reading at all, the profile above still leaves well over 4 |
