# Pacing a leader's sends, and the garbage collector

## The problem

A profile of a node at 150,000 operations a second, on three nodes of three cores, showed about as much CPU in use as
at twice that rate. Below the peak every small frame wakes a follower, costs an fsync and earns a reply, so the cost
follows frames and not writes. The same profile showed Raft frames leaving through the control loop, where a slow
placement round could have delayed heartbeats. They now leave from the range loop.

## Options for batching

1. No gap: a round runs as soon as the loop has emptied its queue.
2. A least gap between all rounds (commit 870197d). A lone write needs three rounds, so it waited up to three gaps.
3. A least gap only between a leader's sends of new entries. Followers then batch without waiting, answers are never
   held back, and a write after a quiet moment goes at once.

We kept the third, at 0.5 ms. Commit 1c7933f takes the gap from the property `sf.gap`, in microseconds.

## How long to batch

The gap sets how often followers fsync too. The log adds no wait of its own: it starts a batch as soon as the last is on disk.

Commit bfcb41d, by the method of [the tail of write latency](write-tail.md): 450,000 operations a second beside backups, on an
otherwise idle machine. Each figure is the median of six five-second windows, from six clusters.

| Gap | Write p50, ms | Write p99, ms (least to most) | Cores a node |
|---|--:|--:|--:|
| None | 2.5 | 12.6 (10.6 to 26.0) | 2.67 |
| **0.5 ms** | 2.6 | 11.5 (7.6 to 16.1) | 2.60 |
| 1 ms | 3.0 | 14.2 (8.1 to 65.5) | 2.52 |
| 2 ms | 3.4 | 11.1 (8.6 to 20.0) | 2.55 |

The tail does not depend on the gap. A longer one saves up to 0.15 of a core, and costs the median write about half of its
length. We kept 0.5 ms, which costs the median almost nothing. The peak was not measured for each gap.

## The collector and the heap

Commit a3c9923 on an otherwise idle machine, with no backup, `--memory 2GiB` and `-Xms` equal to the heap. The collectors other
than ZGC had huge pages, which this kernel does not give to ZGC's shared memory. G1 had a pause goal of 5 ms, and Shenandoah was
generational. Each cluster ran 5 s at its peak and then 10 s at 400,000 operations a second. Two clusters ran at once, on cores
of their own but one disk. Each cell has three runs.

| Collector | Heap | Peak, thousands a second | Write p50, ms | Worst-window write p99, ms | Worst-window read p99, ms | Slowest request, ms |
|---|---|---|--:|---|---|---|
| **ZGC** | 2 GiB | 786, 748, 799 | 2.6 | 14.6, 64.8, 11.2 | 4.9, 4.5, 2.8 | 34, 104, 27 |
| **ZGC** | 8 GiB | 722, 686, 977 | 2.7 | 12.0, 60.9, 109.1 | 4.4, 4.0, 2.2 | 31, 101, 123 |
| G1 | 2 GiB | 728, 778, 815 | 2.1 | 11.3, 13.1, 13.1 | 6.3, 7.6, 7.6 | 25, 28, 30 |
| G1 | 8 GiB | 793, 783, 828 | 2.1 | 11.9, 10.4, 13.4 | 6.4, 6.4, 7.4 | 24, 24, 33 |
| Shenandoah | 2 GiB | 584, 709, 532 | 2.3 | 13.4, 16.6, 9.7 | 6.7, 9.5, 4.2 | 39, 55, 25 |
| Shenandoah | 8 GiB | 550, 776, 614 | 2.3 | 11.2, 9.3, 8.1 | 3.6, 3.6, 3.1 | 49, 30, 17 |
| Parallel | 2 GiB | 796, 849, 907 | 2.0 | 11.6, 12.2, 14.1 | 8.0, 6.0, 11.2 | 73, 63, 88 |
| Parallel | 8 GiB | 890, 946, 961 | 2.0 | 8.4, 8.4, 6.0 | 3.4, 3.3, 1.7 | 26, 52, 20 |

- **Parallel with a large heap was fastest**, at peak and in the tail, probably because it then pauses for under 1% of the time.
- ZGC's three windows over 60 ms delayed writes and not reads, and two of them fell in the same ten seconds in separate clusters.
  That points to the disk, but it is not proved, and no other collector had such a window.
- A larger heap shortened the tail with Parallel and Shenandoah. It did little for G1, and ZGC's runs do not tell.
- G1's pauses show in every read p99. Shenandoah had the lowest peak.

An earlier run of each, alone on the machine, gave another order. That was commit d5c6b1b, with a 4 GiB heap touched at the start,
and 20 s at 500,000 operations a second:

| Collector | Peak, thousands | Worst-window write p99, ms | Worst-window read p99, ms | Safepoints, median and longest, ms |
|---|--:|--:|--:|--:|
| ZGC | 884 | 14.4 | 3.1 | 0.2, 7 |
| G1 | 991 | 16.1 | 8.4 | 6.1, 20 |
| Shenandoah | 911 | 19.7 | 7.4 | 0.3, 15 |
| Parallel | 923 | 15.4 | 6.0 | 12.3, 104 |

ZGC stays the default, though it gives up as much as a fifth of the peak and 0.6 ms of the median write. Parallel already paused for
104 ms with under 1 GiB live. Its full collections grow with the live data, and one of a second would end every lease on the
node (reasoned: these runs are too short and small to show one). `STILLFRAME_GC` chooses another.

## Wrong guesses

- We expected G1 with huge pages to win clearly, since ZGC's heap is shared memory and got no huge pages on this
  kernel. One early run agreed (391,000 against 333,000), and the next did not (505,000 against 586,000).
- We tuned the range layer first. The store's writer was the limit, and replacing it did far more:
  see [storage-layout.md](storage-layout.md).
- Export threads run at a lower priority (nice 10), so that requests get a busy core first. The run that was to compare
  this with equal priority failed to start, so its benefit is unmeasured.
