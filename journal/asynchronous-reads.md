# Cold gets without a thread each

## The problem

At [real size](real-size.md) a node makes 18,000 direct reads a second, and its machine was short of CPU, not of disk. A profile on a
6-core virtual machine gave the 64 lookup threads 1.46 of the node's 3.0 cores, 0.82 of them in the kernel, with 31,000 switches a
second. Each get put a thread to sleep twice, for work and for the disk, and rang the virtual disk's doorbell once.

## The roofline

`bench/direct-reads.c` on a quiet 32-core virtual machine: reads of 4.6 KB, which arrive every 0.4 ms as from a network loop. One run of four
seconds each. The arrivals alone cost 3.3 µs and 0.11 switches, which every row includes.

| At 18,000 a second | CPU, µs | Switches | Latency p50, µs | CPU, µs, at a load average of 20 |
|---|--:|--:|--:|--:|
| 64 threads that call `pread` | 48.2 | 2.17 | 256 | 94 |
| One thread with AIO, woken by the first result | 15.3 | 0.33 | 245 | 17 |
| **The same, woken by the last** | **13.6** | 0.34 | 230 | 15 |
| The same, napping for 0.2 ms | 14.2 | 0.34 | 363 | 19 |
| AIO on the network loop itself | 11.3 | 0.11 | 572 | 14 |
| io_uring, the same four ways | 16.1, 13.9, 15.8, 10.4 | The same | 259, 242, 388, 550 | 17, 18, 20, 14 |

Flat out, the three made 83,000, 81,000 and 87,000 reads a second, for 25, 4.5 and 5.4 µs each.

- **Batching is the gain, and the interface hardly matters.** io_uring ran with `DEFER_TASKRUN`, but without registered files or buffers.
  Docker and several distributions forbid it, so AIO was needed anyway, and one mechanism is less than two. Netty's io_uring is for sockets,
  and Artemis's AIO library brings a native build of its own. Four system calls through `java.lang.foreign` were smaller.
- **On the network loop** a read is 2 to 3 µs cheaper, but it waits for the next turn, and a loop that is not resting would need an
  `eventfd`. It would also put the search and the decompression on the busiest thread. That was not built into the node.

## The design

| Choice | Why |
|---|---|
| `Lookup` never reads. It names the root, page or block that it lacks, and goes on when it is given that | One search serves waiting threads, the loops and the simulator. Starting again after each read was simpler, but never ends if the cache drops the page in between |
| The asynchronous path handles only reads that go well. Any other get starts afresh on a waiting thread | Errors, short reads, sector sizes and the limit on large values stay in one place. A bad checksum is not tried again |
| Every read has `RWF_NOWAIT` | Without it, AIO on a buffered file, or on a file system without direct I/O, silently makes each read in turn |
| A get goes to the first of eight loops that has fewer than 32 | A usual load makes the largest batches on one thread, and a burst gets more threads and a deeper queue |
| A busy loop is never woken. It sleeps until its reads have ended, or for 0.4 ms | A network loop then pays no system call for a get |

## What each change gains by itself

`bench/cold-store`, with uniform keys. "Threads" is the same code with AIO refused.

| On the quiet machine, two runs each | Threads | Lookup loops |
|---|--:|--:|
| At 18,000 a second: CPU a get | 68, 82 µs | **30, 34 µs** |
| Sleeps a get | 1.8, 2.0 | 0.34, 0.33 |
| Flat out: gets a second | 88,000, 87,000 | 96,000, 81,000 |
| CPU a get | 36, 42 µs | 26, 29 µs |
| All in the page cache, one run: CPU a get at 18,000 a second | 21 µs | 23 µs |
| The same flat out: gets a second | 365,000 | 1,009,000 |

The threads' build is f5b72f0f, and the loops' 22a00ecc. `pread` from 64 threads got 83,000 and 95,000 a second from a like machine, so either way a
store reaches 85% of the device or more, at one read a get. These figures are of the store alone, without a node's network.

| Change | Without | With | Where |
|---|--:|--:|---|
| AIO: a get's CPU at 18,000 a second, and its switches | 104 to 108 µs, 1.6 | 42 to 48 µs, 0.24 | A machine at a load average of 60 |
| AIO: the lookup threads' kernel time | 0.82 cores | 0.36 | A real-size node |
| Trying a refused buffered read again, in a store of twice the page cache | 67, 77 µs | 56, 63 µs | Side by side, twice |
| Fewer pointers on the way to a filter: user time over 19 runs | 28.3, 30.6, 30.3 µs | 26.7, 26.9, 28.7 | Side by side, three times |
| Asking the runs' filters side by side (`RunSieve`) | 26.7, 26.9, 28.7 | 24.9, 25.6, 25.4 | The same, as a rougher draft |
| Rebuilding the filter of recent keys, where 16 of the 19 runs are small | 28.3, 27.7, 28.6 | 25.9, 24.4, 25.4 | The same, at another time |

The last three are small. On a quiet machine the builds before the rebuilding took 27 to 35 µs in all, in no steady order, and a real-size node showed no gain from the
first of them. They stay because a miss of the processor's cache costs several times more on a crowded host, where the search was the largest item.

## The search is as dear as the read

With AIO, a real-size node's lookups still took 1.22 cores, since their user time had risen from 0.64 to 0.86. Half a core was the walk through the runs,
at about 1.5 µs for each run asked. That node had been restarted to try the new build, which empties the [filter of recent keys](cold-reads.md), so
every get asked some 20 runs. The cure is to ask fewer:

| Option | |
|---|---|
| **Rebuild the filter from the small runs** | Chosen. It also serves copies, and needs no format. It reads at most the keys that three generations hold, and only runs that would repay that in two minutes |
| Store the filter | Not built. It needs a format that agrees with the catalog after any crash, and a wrong bit would hide a key's newest version |
| Join small runs sooner | Not built. They stay apart because of backups' timestamps, and joining across those makes incrementals read more |

Runs that are older than the filter's window are still asked one by one, restart or not.

## Restarting after a crash

A flush wrote its run at once, but the catalog that lists it became durable only once a minute, or when files were to be deleted. So a crash threw those runs away, and replayed
up to a minute of conditional writes, with a read for each. The tidy thread now makes the catalog durable within three seconds.

`bench/crash-restart` kills all three nodes after 45 s of the payments mix's writes, at 12,700 a second with uniform keys. On the quiet machine, one run each:

| Seconds until every range answers | After a clean stop | After the crash |
|---|--:|--:|
| With threads, and the catalog as it was | 4.4 | 5.7 |
| With both changes | 4.5 | 5.6 |

**So the goal of 10 s was already met, and the run shows no gain.** Probably a compaction had just made the catalog durable. The change stays since it bounds the worst case, by arithmetic
380,000 lookups against 70,000 to 125,000. At a load average of 30 to 40, with 12 million keys, the restart took 7.6 and 9.7 s. At 80 to 110, before the catalog's change, it took 14 to 19 s.

A memtable of very small rows holds more writes, so a load of nothing but cold increments can still replay a whole minute.

## The default memory

The default `--memory` stopped at 4 GiB, whose index pages cover about 300 GB. It now goes on to an eighth of the machine if the heap is twice that, as the default heap is. That is
about 12 times the machine's memory in data, by calculation. For 30 times, the heap and `--memory` still have to be [set](../docs/storage.md#memory), or a get takes two reads.

## Wrong guesses

- **That io_uring was the tool.** It was no cheaper than AIO at this rate.
- **That the kernel's share was all there was to win.** The store alone takes about 30 µs for a get, of which the read is 14. Apart from the search, the rest is spread thinly.
- **That huge pages would cure the misses.** With G1, a get took 32 µs without them and 34 with. ZGC cannot have them unless the machine allows them for shared memory.
- **That a restart's reads were the replay's.** A node read 1.2 GB with the catalog's change as without it. Its log's files held 1.0 GB.

## Left

- Multi-gets, scans and reads of the past still wait on threads. `Lookup` could serve the first and the last.
- The store's writer parks a range even for a key that filters alone would show to be absent. Asking them there saves a third of the parkings, but puts every search on that one thread. It was not measured.
- Flushes were 0.05 cores of a real-size node in one profile. Whether their writes delay the log's fsync was not measured apart.
- ARM64 has its system call numbers from the kernel's headers, and was not run.
