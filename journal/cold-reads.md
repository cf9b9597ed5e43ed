# Reading data that is far larger than memory

## The problem

With data only three times a node's memory, read p99 was 1 to 5 s after a load, while the disks delivered a twentieth of what
they could. Thread dumps showed the readers loading whole segment indexes, 330 KB for each miss. Indexes and filters took 2% of the
rows, on the heap. Rows that GC had folded into RocksDB read well, so a node's speed depended on how its data had arrived.

## Method

`bench/cold-store`: one process, 20 million keys of 24 bytes with half-compressible values of 256 (5.6 GB, 3 GB on disk), in a cgroup of
512 MiB with a heap of 256 MiB. That is 11 times its memory. A reader sleeps once for each read from the device, which gives the count.

The machine was shared, at load averages of 25 to 180, so **rates mean little and CPU times are inflated**. Counts and bytes do not depend on
that. Rows of one table ran at the same moment unless it says otherwise, and each ran once or twice.

## The roofline

Random reads of one file by a small C program, from 16 threads, one after another:

| Read | CPU | From the device |
|---|--:|--:|
| 2.2 KB, direct | 50 µs | 2.7 KB |
| 4.3 KB, direct | 55 µs | 4.8 KB |
| 2.2 KB, through a full page cache | 66 µs | 5.9 KB |
| 4.3 KB, the same | 73 to 80 µs | 8 KB |
| 4.3 KB, with `RWF_DONTCACHE` | 85 µs | 8.4 KB |
| 128 KiB from one thread: direct / through the cache / `RWF_DONTCACHE` | 53 / 164 / 166 µs | |

On a virtual machine the read itself is nearly all of a get's cost, and its size hardly matters. So the aim is one read a get, and a direct one.

Half a percent of a 280-byte row is 11.2 bits. Version 0.3.0 spent 16 on the filter and 40 on the index.

## Result

| A get of a uniform key | Device reads | Bytes | CPU | Absent key: reads, CPU |
|---|--:|--:|--:|--:|
| `pread` alone | 1.00 | 4,610 | 34 to 43 µs | |
| **Loaded in order**, 8 runs | 0.98 | 4,330 | 57 to 65 µs | 0.011, 5 µs |
| **Loaded at random**, 21 runs | 1.00 | 4,490 | 77 to 81 µs | 0.033, 20 µs |
| **Through GC, then a third overwritten**, 32 runs | 1.01 | 4,500 | 80 to 83 µs | 0.043, 22 µs |
| 0.3.0, all in RocksDB | 1.10 to 1.16 | 8,400 | 95 to 131 µs | 0.011, 9 µs |
| 0.3.0, loaded in order (earlier) | 1.8 | 17,700 | 400 µs | 0.06, 64 µs |
| 0.3.0, loaded at random (earlier) | 3.0 | 6,300 | 1,430 µs | 2.2, 1,940 µs |

The new rows are the worst case: just reopened, and with the runs left as they were. Reads then differ by 3% between states, **but CPU by 40%**,
until the runs are compacted. The old store's sleeps include waits for its index lock, and most of its index reads hit the page cache.

## One engine, not two

| | RocksDB beneath the runs (last at a2dde3c) | Segments only (11a061a) |
|---|--:|--:|
| Cold get, as above | 95 to 131 µs | 57 to 65 µs |
| Cold export, CPU-seconds a GB, with the JIT | 4.5 | 2.1 |
| In memory: gets a CPU-second, after GC | 50,000 | 147,000 |
| In memory: scans of 50 | 3,400 | 7,100 |
| In memory: keys through GC a CPU-second, and MB written | 238,000 and 773 | 704,000 and 442 |

RocksDB had its settings of 0.3.0, and read through the page cache. It was not tuned again, and direct reads would have narrowed the first gap.
What decided was not speed: restores and copies can now arrive in the form in which they stay, and there is one read path to bound.
[The store's speed](store-speed.md) had kept RocksDB because levelled compaction is what it does well. It turned out that a run of slices already had
all that needs. [Garbage collection](garbage-collection.md) has the price.

## What each part gains

**Pages** (d59312d). A page holds both the filter and the block index of 2,048 keys, so a miss costs one read of 3 KB and not two. With a tenth of the memory
that the pages need, a get makes under two reads (`ColdReadTest`). Twenty million small keys in 128 MiB served 32,700 gets a second, as six million did.
A block's checksum moved into the block, its range of timestamps to the page, and its first key became a short separator: 13 bytes instead of 70.

**Ribbon filters that can be cut short.** A large run should have few bits a key and a small one many, but a flushed segment may end in the oldest run
without being rewritten. Ribbon's columns are independent, so ten are stored, and the cache keeps six to ten. Six against ten lets 1.1% of absent keys through
instead of 0.1%, changes nothing for present ones, and takes 0.47% of the data instead of 0.66% (calculated; a test holds the first under 0.5%). Bloom and xor filters cannot be cut,
and need 1.44 and 1.23 times the bits where this takes 1.08 or a little more. That is why it is hand-written.

**Blocks of 8 KiB.** Against 4 KiB, a cold get took the same CPU (57 µs and 58), and 4.3 KB instead of 2.4. The smaller would take the index to 0.63%.

**Direct reads, with a doorkeeper.** 57 µs against 73 through the page cache, and 32 against 42 at skew 0.9, with the same number of device reads. A block that is asked
for twice goes through the cache, so that data with locality still gains from spare memory; that case was not measured. Aligning to 512 bytes, not 4,096, halved the bytes.

**Read-ahead between pages** (21bafa3). An export holds nothing between pages, so with 25 runs it waited for the disk 43 times a MB, and read 263 bytes a row to get 150.
Keeping the windows makes that 7 to 11 times, and 148 to 165 bytes. Those were separate runs.

**A filter of recent keys** (70f7c5d). On real-size nodes with 30 runs, 0.9 cores went into cache misses on the way to the filters. An absent key over 15 runs took 13.0 µs, and 6.8 with this
filter and a check for gaps between slices. Compacting to 5 runs once the writes paused made it 5.3. A filter for each segment, found by hash, was the first idea. It is what 0.3.0 had,
at half the cost of pages but still in proportion to the runs, and was not built again.

**Flushes on their own thread**, and the cache of latest values outside the heap, were not measured apart. The first ends a priority inversion, and a test holds it.

## What it cost

`StoreBenchmark DIR 3000000 384`, all in memory, in thousands a CPU-second. Each of the two versions ran once, beside a run of 0.3.0. Those two show how large the noise is.

| | 0.3.0, twice | 3fae68d | With the filter of recent keys |
|---|--:|--:|--:|
| Sorted load | 411, 400 | 443 | 431 |
| Updates | 290, 313 | 276 | 401 |
| MB written for them, and after the load | 870 | 874 | 874 |
| Cached reads | 1,820, 2,000 | 1,540 | **1,140** |
| Skewed reads | 221, 319 | 242 | 358 |
| Their hit rate | 75% | 82% | 82% |
| Uniform reads over about 30 runs | 62, 66 | 42 | **55** |
| Absent keys, the same | 143, 119 | 69 | 282 |
| Reads of the past, the same | 71, 100 | 44 | **65** |
| Scans of 50, the same | 1.9, 1.9 | 1.6 | 2.2 |
| Full export over the updates | 1,120, 1,010 | 1,190 | 1,690 |

The bold rows are losses. A cached read takes 0.1 to 0.4 µs more outside the heap, which was not profiled. The other two expand a block twice as large.
A 1% incremental on three nodes read 1.3% of a full's bytes from the device (`bench/export-costs`).
A random load writes each stored byte 2.0 to 2.7 times, and an ordered one once. Compacting it afterwards adds up to one more.

## Wrong guesses

- **`RWF_DONTCACHE` is the tool for exports.** It costs as much CPU as the page cache, three times a direct read's, and needs a recent kernel.
- **An export can guess how much to read from each run,** by the run's share of the store (d59312d). After an ordered load each span lies in one run, so the guess was far too small, and every page still paid a read for each run.
- **A filter's cost is the probe.** It is the dozen pointers before it. Checking the filter before the slice's last key, to save some, made keys in the gaps between slices dearer.

## Left

Index pages are on the heap, so 2 TB wants a heap of 32 GiB. They are read on demand after a restart, and the filter of recent keys is [rebuilt](asynchronous-reads.md). Nothing was run at 2 TB.
