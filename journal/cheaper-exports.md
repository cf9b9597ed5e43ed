# A cheaper exported full: a miss

**Problem.** Since [a second replica confirms each page](bugs/backup-from-a-replica-that-differs-is-complete.md), an exported full costs about
10 CPU-seconds for each GB of keys and values. The aim was 4, and the roofline is 1. **Nothing here made it cheaper.**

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

## Beside a noisy host

With 25% of each node's cores taken in bursts of 1 to 20 ms, the cluster served 28,800 payments operations a second on uniform keys, without an error. It was one run, on nodes that were under two minutes old.

| | Write p99 of each five seconds, ms | Median |
|---|---|--:|
| No backup | 64, 51, 48, 96 | 57 |
| A full that saved 28 MB/s a node | 91, 62, 79, 97 | 85 |

## Not tried

| Option | Why not yet |
|---|---|
| Checksum the second reading's rows without packing them | About 2% of the profile |
| Ask idle loops less often whether they keep up | About 5% of it, but only on a node without traffic |
| Keep a hash of each value beside its key, apart from the values | The second replica would read about a tenth of the bytes. It needs a new store format. With no second reading at all, the profile above still leaves well over 4 |
