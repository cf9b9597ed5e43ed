# The main job at real size

## The problem

Every earlier figure was of blind puts to data that fitted in memory. `bench/backup-under-load --real-size` loads ten times
a node's memory and sends the payments mix. On it, 0.3.0 answered 6,600 of 57,600 operations a second (nodes of 4 cores, one generator).

## The roofline

For one node, at 19,200 operations a second with uniform keys, on the virtual machines:

| Resource | Needed | Available or least | Used |
|---|--:|--:|--:|
| Disk reads a second | 17,300: one for each get and each conditional update | 85,000 from 32 threads | 17,000 to 19,000 |
| Disk bytes | 75 MB/s | Over 300 | 75 MB/s |
| Cores of the node's process | | About 1.3: 0.65 for a program that only sends and fsyncs, and 35 µs for each direct read | 2.7 to 3.3 |
| Write p99 | | 13 to 24 ms for that program | See below |

So the disk is no longer the limit. CPU is about twice its least, and the tail follows how promptly threads get a core.

## The way there

Each row is one run on separate machines, beside a backup at about 34 MB/s a node. The machines differ between rows.

| Build | What it adds | Write p99: skew 0.9, uniform |
|---|---|--:|
| 15029f6 | | 72 s, 81 s, with three quarters unserved |
| dcd3332 | [Parked conditional writes](cold-conditional-writes.md) | 56 s, not run |
| 82bbb63 | [Paged indexes and one engine](cold-reads.md), with 16 readers | 1.4 s, 2.5 s, with refusals |
| a81e9dd | 64 readers, early reads, reads of whole sectors, [resting loops](waking-less.md) | 112 ms, 255 ms |
| 0fb367a | A filter of recent keys, fewer runs, one pool of readers. One machine lost many cores to its host | 173 ms, 651 ms |

A profile at 32e5306 gave half of the readers' time to the kernel (submitting, sleeping and waking), and most of the rest to
walking the runs before any filter was asked. That led to the filter of recent keys. Its gain by itself is in the entry on cold reads.

## The published runs

[The table](../docs/performance.md#the-main-job-at-real-size) has three clusters of virtual machines, which ran at the same time. Loaded,
rebuilt and aged ran ec16432, except that the rebuilt node ran ffcc52b. Restored ran e327dd9. The nine servers were the ones that lost
least time to their hosts, of sixteen, in a 12 s trial. Aging lasted 90 s, not the default three minutes. Other heavy tests ran on other machines of the
same hosts throughout. The two runs on one machine are of 2211526; there was no time for a third.

- **Loading** took 490 to 616 s, **rebuilding** a node 93 to 166 s, and **restoring** 62 to 134 s.
- **The states are not within 20% of each other**, but the runs of one state differ more than the states do.
- **Lost cores explain much of it.** In one run the three nodes lost 0.05, 0.53 and 1.82 cores. Their mean `apply` stages were 1.9, 5.5 and
  104 ms, with the same build and load. On one quiet machine the same benchmark gives 7.5 and 14 ms.
- **They do not explain all of it.** Clusters that lost under 0.2 cores still had windows of 100 to 200 ms, at 5 to 10 times the floor.
  The slowest writes spent most of their time in `majority`, `apply` and `fsync`, and no one stage stood out.

All three restored clusters matched their sources' fingerprints, with 78.7 million keys each, and the clients' record. One record check
first reported 17,609 wrong keys, because its `--notes` still held six records of an earlier cluster on the same machines. Without those it found none.

## What it costs in memory

`bench/backup-under-load` with 560 MB, three runs of each version in turn. The host was busy during the first run of the last two columns.

| | 15029f6 | e83a065 | ebb9007 | 8d84d71 |
|---|--:|--:|--:|--:|
| Peak, thousands a second | 720, 734, 843 | 699, 748, 793 | 206, 370, 397 | 245, 751, 697 |
| Write p99 alone, ms | 3.2, 3.2, 2.8 | 4.0, 3.8, 3.9 | 21, 5.2, 14 | 23, 4.1, 4.4 |
| Write p99 with backups, ms | 4.7, 4.8, 5.3 | 4.4, 4.3, 6.6 | 41, 11, 8.6 | 5.2, 5.0, 4.6 |
| Backup, MB/s a node | 43, 43, 43 | 44, 43, 44 | 30, 29, 29 | 45, 43, 43 |
| Restore, MB/s | 282, 339, 278 | 291, 299, 299 | 61, 81, 76 | 236, 226, 307 |

## Wrong guesses

- **That one machine could generate the load.** Its tunnel is one thread, which was 92% busy, and the floor itself then had a p99
  of up to 8 s. The benchmark now takes three generators, which keep to one timetable.
- **That 15 s was enough warm-up.** A node that has only been loaded has compiled none of its read path. It is now 30 s.

## What to try next

In these runs each cold get put a thread to sleep twice, which is about 45 µs of kernel time on these machines.
Reads are now [submitted in batches](asynchronous-reads.md), and that entry lists what is left.
