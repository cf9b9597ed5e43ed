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

## The runs of 0.4.0

Its table is at the end of this section. It has three clusters of virtual machines, which ran at the same time. Loaded,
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

| Machines | State | Keys | Write p99 alone | Write p99 with the backup | Read p99 with it | Backup, MB/s a node |
|---|---|---|--:|--:|--:|--:|
| One | Loaded | Skew 0.9 | 6.4, 7.1 | **7.4, 7.6** | 3.2, 3.4 | 43 |
| One | Loaded | Uniform | 8.4, 11 | **14, 14** | 4.8, 5.0 | 41 |
| Separate | Loaded | Skew 0.9 | 65, 72, 65 | 383, 110, 166 | 117, 45, 46 | 34 to 35 |
| Separate | Loaded | Uniform | 1,581, 108, 77 | 832, 191, 840 | 346, 71, 281 | 33 to 36 |
| Separate | Rebuilt | Skew 0.9 | 59, 70, 135 | 59, 141, 93 | 25, 35, 38 | 35 to 36 |
| Separate | Rebuilt | Uniform | 84, 104, 168 | 163, 291, 235 | 71, 125, 106 | 36 |
| Separate | Aged | Skew 0.9 | 91, 154, 112 | 119, 157, 157 | 56, 108, 112 | 36 |
| Separate | Aged | Uniform | 136, 115, 186 | 173, 182, 315 | 103, 87, 116 | 36 |
| Separate | Restored | Skew 0.9 | 63, 74, 178 | 37, 69, 557 | 23, 34, 223 | 35 to 39 |
| Separate | Restored | Uniform | 46, 81, 268 | 47, 99, 660 | 26, 66, 352 | 36 to 38 |
| Separate, disks held to 16,000 operations a second | Restored | Skew 0.9 | 51, 213, 59 | 171, 110, 90 | 96, 87, 35 | 36 to 38 |

## The runs of 0.5.0

[The table](measurements.md#real-size-on-separate-machines-as-published-for-050) is of 897a62b8, on two clusters at the same time. Unlike last time, the
servers were not picked for losing little to their hosts. A 60-node run shared those hosts throughout. Three changes lie between the versions:

| Change | Seen on one cluster, with uniform keys |
|---|---|
| [Asynchronous reads](asynchronous-reads.md) | The readers' kernel time fell from 0.82 to 0.36 cores. Their total fell only from 1.46 to 1.22, as a restart had emptied the filter of recent keys |
| Rebuilding that filter after a restart | The readers' total fell to 0.7 to 0.95 cores on two nodes, and stayed at 1.1 to 1.4 on the third. We did not find out why |
| [Background work on spare cores](spare-cores.md) | Write p99 of 39 to 84 ms, where it had been 58 to 247 |
| [Slow nodes give up leases](lease-moves.md) | The third node went from 63 to 56 leases, and the median window from about 150 ms to 65. The hosts were also quieter, so this proves little |

A node's process now uses 2.1 to 3.1 cores (median 2.45), where it used 2.7 to 3.3. The least is about 1.3.

**We spoiled the first generator's figures.** To touch the generators' heaps in advance we set `STILLFRAME_JAVA_OPTS`, which also reached
`config set` and `backup create` on the first generator's machine. Each then touched a gigabyte, just as the backup began. In the run that we read window
by window, that generator's reads and writes rose to 140 ms at that moment, while another generator saw 24 and 46. We noticed after the third state, and
corrected it for the fourth. There the first cluster's first generator had 39 and 47 ms. The second cluster's still had 156 and 136, and it had 95 to 142 before
its backups too, so that machine had a trouble of its own. The table keeps all three generators, and shows the other two beside them. By those two, 4 of 16 runs are
under 50 ms, the median is 53 and the worst 138. There was no budget left to repeat the runs, or for capped disks or one machine.

Both restores matched their sources' fingerprints. The check against the clients' record first reported about 1,300 wrong keys on each, because we had not
copied the other generators' records to the first, as the manual says to. With them it found none in 73,000 keys.

## What it costs in memory

`bench/backup-under-load` with 560 MB, three runs of each version in turn. The host was busy during the first run of the last two columns.

| | 15029f6 | e83a065 | ebb9007 | 8d84d71 |
|---|--:|--:|--:|--:|
| Peak, thousands a second | 720, 734, 843 | 699, 748, 793 | 206, 370, 397 | 245, 751, 697 |
| Write p99 alone, ms | 3.2, 3.2, 2.8 | 4.0, 3.8, 3.9 | 21, 5.2, 14 | 23, 4.1, 4.4 |
| Write p99 with backups, ms | 4.7, 4.8, 5.3 | 4.4, 4.3, 6.6 | 41, 11, 8.6 | 5.2, 5.0, 4.6 |
| Backup, MB/s a node | 43, 43, 43 | 44, 43, 44 | 30, 29, 29 | 45, 43, 43 |
| Restore, MB/s | 282, 339, 278 | 291, 299, 299 | 61, 81, 76 | 236, 226, 307 |

The same for 0.5.0, in two calls, of which only columns within one compare:

| | 15029f6 | 897a62b8 | ebb9007 | 897a62b8 |
|---|--:|--:|--:|--:|
| Peak, thousands a second | 698, 611, 939 | 730, 603, 560 | 350, 366, 432 | 713, 612, 701 |
| Write p99 alone, ms | 3.7, 3.0, 4.3 | 4.9, 3.5, 5.7 | 4.9, 5.0, 4.4 | 3.9, 3.7, 4.3 |
| Write p99 with backups, ms | 4.7, 4.5, 4.3 | 5.8, 4.4, 4.7 | 9.0, 12, 8.8 | 5.0, 5.0, 5.3 |
| Longest stall alone, ms | 11, 8.5, 9.0 | 10, 13, 52 | 12, 11, 15 | 17, 10, 9.9 |
| Backup, MB/s a node | 43, 43, 44 | 43, 44, 44 | 29, 29, 29 | 43, 43, 43 |
| Restore, MB/s | 212, 240, 270 | 243, 270, 244 | 71, 66, 80 | 219, 213, 251 |
| Loading, thousands of keys a second | 224, 170, 259 | 170, 175, 193 | 114, 127, 125 | 234, 229, 205 |

## Wrong guesses

- **That one machine could generate the load.** Its tunnel is one thread, which was 92% busy, and the floor itself then had a p99
  of up to 8 s. The benchmark now takes three generators, which keep to one timetable.
- **That 15 s was enough warm-up.** A node that has only been loaded has compiled none of its read path. It is now 30 s.

## What to try next

Reads still cost about 45 µs each in a node on these machines, most of it cache misses, and the network loops 30. With a heap of 1 GiB the
collector runs twice a second, and the worst windows had safepoints of 50 to 150 ms that we did not trace. Give the benchmark's commands a
machine of their own.
