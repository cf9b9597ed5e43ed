# The store's speed

The memtables and runs are still there. [Cold reads](cold-reads.md) tells what replaced their indexes, and the base in RocksDB.

## The problem

At about 300,000 operations a second on three 3-core nodes, the store took over half of a node's CPU: 29% on the writer
(18% in RocksDB's skip lists, two inserts a write), 23% on the read workers (two lookups a cache miss) and 5% in
flushes. A fold cost twice as much as the write, and a restore ran at 37 MB/s.

## Options

Only the last was built. The others were reasoned about, not measured.

| Option | Why not |
|---|---|
| Our own memory table, written out as SST files and ingested | Keeps `head`, whose compaction and second lookup are much of the cost. Ingestion is not atomic across column families |
| Blocks of many versions as RocksDB values | Deleting old blocks puts range tombstones in new files, which then overlap everything and force rewrites |
| No RocksDB at all | The base is nearly all of a large store, and levelled compaction is what the library does well |
| **Hashed memory tables, then our own sorted runs; RocksDB for the base** | Chosen (87ffe66). History is written once, in time order, and dropped whole, so it needs no general engine |

A filter for each segment replaces `head`. Runs are lists of slices of files, so a clear, a merge or a fold only narrows
slices, and every step is one atomic RocksDB write. The price is about 2,300 more lines of our own code.

## Before and after

`StoreBenchmark DIR KEYS 384`, 24-byte keys, a 1 GiB heap. Thousands of rows per second of the whole process's CPU,
including flushes, merges, compactions, the JIT and making the data. Each pair ran once, side by side, on a shared
machine at a load average of 75 to 145. With 256 B and 1 MiB values the data is over four times the memory allowed, but
it fitted in the page cache.

| Before / after | 256 B, 6M keys | 16 B, 4M keys | 1 MiB, 1,600 keys |
|---|---|---|---|
| Sorted load | 357 / 501 | 317 / 813 | 0.2 / 0.2 |
| Updates, half of them zipfian | 89 / 364 | 79 / 848 | 0.2 / 0.5 |
| Fold of the load | 136 / 531 | 153 / 510 | 0.3 / 0.2 |
| Fold of the updates | 46 / 226 | 61 / 333 | 0.1 / 0.2 |
| Uniform reads | 22 / 52 | 29 / 46 | 1.6 / 1.1 |
| Zipfian reads | 83 / 182 | 160 / 208 | 1.9 / 1.9 |
| Absent keys | 54 / 121 | 61 / 122 | 34 / 7 |
| As-of reads | 11 / 34 | 10 / 59 | 0.9 / 1.0 |
| Scans of 50 keys | 1.4 / 1.1 | 2.5 / 1.7 | 0.3 / 0.3 |
| Full export after the load | 802 / 2,971 | 1,365 / 2,247 | 0.5 / 0.8 |
| Full export over the updates | 360 / 968 | 424 / 952 | 0.3 / 0.4 |
| Full export, all folded | 1,225 / 1,230 | 2,222 / 1,754 | 1.0 / 0.4 |

With 256-byte values, a commit of 200 writes took 951 µs at the median and 10 ms at worst; now 44 µs and 2.4 ms. The
updates wrote 3.4 GB and their fold 5.5 GB; now 2.2 and 1.1. Short scans over many runs got slower, and so did some reads
of 1 MiB values.

## Goals missed

- **250,000 writes a CPU-second, GC included.** Updates and their fold together come to 139,000, up from 30,000. Over a
  third of a fold step's profile reads the base, only to count `collected_versions`. Sampling always would save that.
- **Backup at 1,000 MB/s.** 2.1 GiB took 4.7 s cold and 2.8 s warm (797 MB/s), at a load average of 94.
- **Restore at 500 MB/s.** The same data took 22 s (100 MB/s), while `dd` got 177 MB/s of synced writes from the disk
  that all three nodes shared. Load entries were then compressed (3b5d109), which halves the log's bytes for these
  values. The gain was not timed. A smaller restore after it, of 534 MiB into nodes just started, still took 9.3 s,
  so start-up costs seconds that were not profiled. Each replica still wrote every row twice. Sending finished
  segments beside the log [has since made it once](restore-speed.md).

## Answering cache misses on the network thread

Commit cac2482 asked the kernel (`mincore`) whether a block was in memory, and if so read it without a hand-off. At
50,000 operations a second, the network and read threads together fell from 0.41 to 0.33 of a core a node. But the
network thread rose from 0.28 to 0.33, and a 3-core node has only one, already its busiest. A comparison at peak drowned
in noise. It was reverted, and is worth another try with two network threads.

## Wrong guesses

- **Opening a run for a scan is cheap.** It expanded a block in every run, however large, and the model test ran for
  eight minutes without ending. A scan now takes a block's first key from the index, and reads the block only for more.
- **Folds and merges can take turns.** A merge's step is up to 25 times a fold's, so the fold fell behind.
- **An evicted index costs one read.** With 128 MiB of memory, 534 MiB of data, a retention of 10 s and half of the
  operations writes, throughput fell from 110,000 to 14,000 a second whenever a node's runs outgrew its indexes' share,
  since each lookup then read many indexes back. Filters now outlive their indexes, and the slowest window of
  a 70-second run was 67,000. That run saturated the cores, and its runs still swung between 100 and 500 MB on disk with
  a rising trend: it was too short to show that GC keeps up.
- **A memory table's rows, sorted by key and arrival, are in timestamp order.** Not after a clear, since a replica comes
  back with old timestamps. A page that resumed within such a key repeated versions. The model test found it; 600
  simulator seeds had not.
- **The cache keeps hot keys.** When XXH64 replaced CRC32C as the keys' hash, a test lost its hot key: a full set evicted
  its oldest entry however often that was read, and CRC32C had spread the test's keys too evenly to fill one. The
  figures above were measured with CRC32C.

## The store's thresholds in 0.8.0

### Reading

The first scan of a memtable has to sort it, which can take tens of milliseconds. Later scans sort only what is new,
and a scan of the past does not sort what came after its timestamp.

The kernel reads nothing ahead, whatever the disk's `read_ahead_kb`. Exports, copies and compactions read ahead by themselves,
up to 128 KiB at a time, and put nothing in the caches that requests use.

| The store's files, against the memory left for the page cache | Requests | Exports, copies and compactions |
|---|---|---|
| They fit | Use the page cache | Use it |
| Up to three times as large | Use it | Bypass it |
| Larger | Bypass it, unless the block was asked for lately | Bypass it |

The newest flushes stay in the page cache in any case. Once the files do not fit, restores and copies write past it. The memory left is the machine's or the container's, less the node's own.

### Lookup loops

A get of one key's latest value, and the read behind a conditional write, take no thread of their own. A *lookup loop* submits
their reads in batches through Linux's asynchronous I/O (`io_submit`), and has up to 32 in flight. One loop carries a usual load,
and up to eight share a burst or a slow disk. These gets go to one of 64 threads instead, at about twice the CPU:

| Gets | When |
|---|---|
| All | The system is not Linux, a seccomp profile forbids `io_setup`, or `fs.aio-max-nr` is used up. The node logs that once. It asks for up to 256 |
| All | The file system does not offer `RWF_NOWAIT`, as ext4 and XFS do. In a container, keep the data on a volume |
| Some | The block takes over 24 KiB, its file is not open yet, the read fails, or the page cache does not get it within about a millisecond |

`bench/cold-store DIR load-sorted served served-peak` measures a store's gets, and `bench/direct-reads.c` the disk alone.

### Memory of indexes

The heap's part is half of `--memory`, or 31% of the heap if that is less. The native part is `--memory` less half of itself
or of the heap, whichever is smaller. Resident memory levels off at the heap's size, plus the native part, plus about
0.25 GiB for Java and 6 MiB for the lookup loops. The cache of latest values takes its memory as it fills, which under light reads can take hours. The launcher sets
`MALLOC_ARENA_MAX=2`, without which `malloc` keeps a quarter more.

| To be kept in memory | Size | With 24-byte keys and 256-byte values |
|---|---|--:|
| Roots, always | 50 bytes a page | 0.01% of the data |
| Index pages, for one read a get | 0.9 bytes a key and 13 bytes a block. Small runs take 0.5 bytes a key more | 0.47% |

So 2 TB of such data wants 10 GB of index pages: a heap of 32 GiB and `--memory 22GiB` or more. With less, a get may first
have to read one page of the oldest run, and then costs two reads instead of one. The same holds after a restart, until the pages have been read.
The filter of recent keys is not stored. After a restart or a copy, a node that serves cold gets rebuilds it from its small runs,
at the pace of a compaction.
A node keeps up to two descriptors open for each segment, within half of its limit on open files.

### Memtables and compactions

A memtable ends when it is full, or spans an eighth of `history.retention` (at least half a second). One that holds
0.5% of the store also ends after five seconds, when writes pause, or when a backup picks its timestamp.

A compaction joins neighbouring runs of like size. It does not reach across a backup's timestamp, or beyond an eighth of
the retention, until there are 48 runs or they have expired. Keys that only one run has, as after a
restore, are not written again. How many runs a node allows depends on what it serves:

| Each second | Compacts above |
|---|--:|
| Mostly writes | 32 runs |
| 10 short scans | 16 |
| Almost no writes, or a get that reaches the runs for each 2 KiB written | 5, where it can join six at once |
| 1,250 short scans | 4 |

Flushes have a thread of their own and are never paced. Compactions run at a low priority. They always get six times the
rate of the writes, the store's size a day and 8 MiB/s, and more while requests are not slowed. With over 64 runs they have
no limit. Writes wait only if three full memtables are queued for the disk, or if there are 128 runs.

### Parcels that go astray

| Case | What happens |
|---|---|
| The range's bounds or members changed meanwhile | The entry has no effect, and the rows are sent again |
| A member has too many parts waiting for its disk | The sender waits, for up to 10 s |
| A voter has been away for about three seconds | The others take the file, if they are a majority that has applied all earlier ones, and the fence covers the whole range. The voter is copied again when it returns |
| A member cannot take the file for another reason | Those rows go through the log |
| A node restarts before it has listed the file | The file starts with its job and a key. It stays until that key's fence has durably ended |
| A replica lacks the file | It stops applying, and keeps its data until the leader offers a copy with those rows |

### Copies of replicas

A new replica gets its keys as segments, which it stores as they come, in its oldest run wherever they overlap nothing.

| Rows | Go as |
|---|---|
| In a segment that holds little else, with no other old rows among them | That file, unchanged. The sender checks every checksum |
| Other old rows, and 4 MiB or more of newer ones | Segments that the sender packs, with the newer rows apart |
| Fewer than that | Rows, through the memtable |

The leader keeps the log entries that follow a copy until the receiver has them. `bench/bulk-costs` measures the CPU that
a rebuild, a backup and a restore take.
