# CPU and the tail on crowded machines

**Every target here is missed, and no change to the product was kept.** What remains is `bench/crowded`, a profile, and two cures that did nothing.

## The problem

On shared hosts the tail follows how busy a node's cores are. At Larkspur's load on cold data, the targets were 45 µs of CPU an operation, a write p99 of 5 ms beside a full,
1.5 times the floor with a quarter of each core stolen, and 10 ms beside large values or heavy scans.

## Against 0.6.0

`bench/crowded --keys 4000000 --warm-up 25 --windows 1 --backups /dev/shm`, on a 32-core virtual machine that ran nothing else. The versions ran in turn, three times each.
The host took cores away during the first pair. The data was five times the cache, about half of the operations read the disk, and backups ran at 31 to 34 MB/s a node.
Each figure is a single window.

| | 0.6.0 | 29172ef3 | The floor |
|---|--:|--:|--:|
| CPU an operation, µs | 88, 91, 81 | 86, 84, 81 | 42, 41, 43 |
| Write p99 alone, ms | 27.8, 7.6, 6.4 | 7.5, 6.0, 5.4 | 1.4, 1.3, 1.7 |
| In the first five seconds of a node's first full | 42.5, 8.6, 6.5 | 27.0, 21.5, 13.0 | |
| Of its second, with a quarter of each core stolen | 74, 36, 49 | 105, 43, 47 | 23, 25, 27 |

The start of a first full looks worse than in 0.6.0. In the last two pairs the compiler took 14 and 17 µs an operation there, against 11 and 10. We did not find out why.

## The roofline

| Threads | µs an operation | In a profile, on a busy machine |
|---|--:|---|
| Network loop | 27 | Over half is `send` and `recv`, which on loopback include the packet's delivery |
| Lookups | 19 | Half is the kernel's. Choosing runs is a seventh, and LZ4 under a tenth |
| Range loop | 15 | No step has over a seventh |
| Store writer | 7 | Finding a session's receipts is a fifth |
| Log writer | 6 | Mostly fsync |
| Compiler, flushes, collector and the rest | 10 | |

The floor's packets and fsyncs take 42 µs, and half a [direct read](asynchronous-reads.md) about 5. So on this machine 45 µs needs fewer packets and wake-ups than the floor has.
Larger batches give that, and [cost latency](waking-less.md). One filter across runs could save about 3 µs. Clock readings and handing replies over did not stand out in the profile.
None of those three was built.

## Large values and scans

Each cure was switched on and off in alternate windows of one cluster, with data in memory and half of the load. The machine was busy, so a gain under a third would not show.

| Cure, by itself | Write p99 without it, ms | With it |
|---|--:|--:|
| Seven values of 4 MiB a second: gather a frame in pieces on the heap, and keep the log's large buffers (c50532dd) | 46, 31 | 45, 44, 26 |
| Scans, which reached only 130 MB/s: a scan of over 32 KiB begins again on a background thread (de77d4c2) | 8.0, 7.5, 14.7 | 22.9, 12.4 |

With the first cure, the slowest 1% of writes spent 4.4 ms in applying, 3.5 in waiting for a majority and 1.9 in the fsync, against 2.0, 0.9 and 0.9 without large values.
A node also made about 500 MB of garbage a second, and two nodes' allocations stalled. So every stage holds small writes up a little. We had guessed that the range loop's copies were most of it.
The cure is probably to send such values beside the log, the peers' link and the memtable. That was not built.
