# One governor

**Problem.** Exports and restores each had a controller that watched the write p99, with different constants. Copies and
the audit had fixed rates, and compactions a rest factor. None saw reads, which suffer first on cold data, and two
controllers at once each took the other's harm for their own. A backup's least rate was a constant, whatever its size.

## The design

Each kind of work has a flow with a least rate, which it always gets, and which its owner derives from what it must
achieve. There is one spare rate for the node, shared by weight. It is multiplied by 1.15 four times a second while the
p99 of reads and of writes are near their usual, and by 0.6 otherwise. Those are [the export throttle's
constants](export-throttle.md), and were not tuned again.

| Choice | The other option, and why not (reasoned) |
|---|---|
| Weights | Strict priority wastes the spare rate whenever the first flow cannot use it. Urgency is already in the least rates |
| Jobs without a deadline share one floor | 31 MB/s for each would let 32 jobs take a gigabyte a second from a struggling node |
| The coordinator turns a deadline into a rate, at every poll | A node knows only its present share, which other nodes take from and add to |
| A missed deadline falls back to the floor | Otherwise a hopeless job runs at `export.rate`, against traffic, for no gain |
| `--rate` counts bytes scanned, like `export.rate` | Bytes saved would put no limit on a span of garbage |

A deadline aims at 85% of its time. Aiming at a share of what is *left* ends exactly at the deadline, with no margin. What
is left comes from the ranges' sizes until 5% of the keyspace is done, and then from what that part has yielded.

## Figures

Three nodes of four cores on one otherwise idle 32-core machine, with one disk for all of them and for the backups. 10
million keys (2.8 GB), a 3 GiB heap and `--memory 1GiB`, so **the data was in the page cache, and not cold**. The payments
mix at 57,600 operations a second. A throwaway patch on `28e2599` switched mechanisms off while it ran. There were six runs,
and each cell is over single seconds' write p99, which is harsher than five-second windows. The first run, whose host
withheld processor time, has most of the worst seconds.

| | Seconds | Median, ms | Worst, ms | MB/s a node |
|---|--:|--:|--:|---|
| No backup | 12 | 5.3 | 5.9 | |
| A backup at a fixed rate | 30 | 5.7 | 11.5 | Set to 36 |
| The same, with files written in one go | 30 | 6.9 | 23.8 | Set to 36 |
| The same, with background threads that never step aside | 30 | 5.7 | 10.8 | Set to 36 |
| The governor, from a job's start | 60 | 6.0 | 10.3 | 46 to 65 saved |

So the governor saved about half as much again as the floor, for 0.3 ms. The old throttles were not run beside it, and
watching reads has been shown to work only in `GovernorTest`.

| Mechanism | Outcome |
|---|---|
| `AdaptiveRate`, the restore's `Pace` | Replaced |
| One page at a time beside slow writes | Removed, unmeasured. At the floor the bucket starts a page every 25 ms, so two overlap only when the node is falling behind, and then the old rule allowed more too |
| `PacedWriter` | **Kept: it gains 1.2 ms.** We expected to remove it, since [it had once failed to cure a spike](backup-latency.md) |
| `Courtesy` | **No gain here, and none [at 80% of the peak](background-work.md).** It is still in, because compactions, copies and restores use it too, and were not measured without it. It should be the next to go |
| The floor's arrears and head start | Kept. [They are for the rate](export-floor.md), not the latency |

## A wrong guess

The flow counts bytes saved, and a page is sized in bytes scanned. We first paid for each page as if it saved all that it
scanned, and gave the rest back afterwards, to do without an estimate of the yield. With a quarter saved, pages were a
quarter of the size and ran strictly in turn, and the rate became uneven enough to fail `AdmissionTest`. The estimate is back.

## `Courtesy` near the peak

We meant to remove it, and first ran `bench/write-tail` with and without it, side by side on a quiet machine with the data in
memory, once. At 80% of the peak beside backups, the median second's write p99 was 36 ms with it and 221 ms without, and the
worst 165 and 692 ms. The run without it was offered 6% more, as its peak was higher, and that may be much of the gap. At half of
the peak there was no difference. That was too little to take it out on.
