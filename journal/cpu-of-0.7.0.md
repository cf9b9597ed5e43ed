# Why 0.7.0 takes more CPU than 0.6.0

**The regression is not cured.** Two compiler flags explain about four of its nine points. The rest is spread thinly.

## The problem

In `bench/crowded`, three alternating pairs on a quiet machine gave 107, 98 and 93 µs an operation, against 90, 92 and 83 for 0.6.0.
Beside a full, write p99 was 141, 23 and 21 ms, against 10, 27 and 10.

## Method

Two clusters of three nodes, 0.6.0 and 41ecb03d, shared nine cores of a busy machine at the same moment. Each had 3 million keys, and served 28,800 operations a second of that benchmark's mix.
That compares CPU fairly, but not latency, since each cluster delays the other. *Serving* is the network, lookup and range loops, and the two writers.

## Each change by itself

0.6.0 ran on, warm. 0.7.0 was restarted for each row, and measured in two windows of 12 s after a minute of load. So the ratios are a little too high, and each row is one start.

| Flags | Serving CPU, as a ratio to 0.6.0 | C2's µs an operation |
|---|--:|--:|
| `InlineSmallCode=500 FreqInlineSize=150`, as in `bin/stillframe` | 1.082, 1.097 | 2.6, 2.4 |
| **`InlineSmallCode=1000`** | 1.054, 1.047 | 3.9, 3.8 |
| The JVM's defaults | 1.049, 1.039 | 13.7, 9.2 |
| Those, with `UseCompactObjectHeaders` | 1.062, 1.058 | 6.3, 6.5 |
| Those, with `UseTransparentHugePages`, which ZGC's heap does not get on this machine | 1.060, 1.046 | 6.2, 5.9 |

With both releases started together and over three minutes warm, the defaults gave 1.03 and 1.035. A first try of the second row is left out, because its generator could not connect.

`InlineSmallCode=1000` looks best. It saves about 3.5% of the serving CPU, and [its peak was as high](failures-at-peak.md#less-inlining). It costs half as much compiling again after a start.
It is not in 0.7.0, because it was measured too late for the release's checks: it has run neither beside a full, nor through a failover, nor on a quiet machine.

## The rest

These are from profiles of 8 to 25 s. Shares are of a node's CPU.

| Where | What 0.7.0 adds |
|---|---|
| Store writer | 12% more CPU, which is 1% of the node's, and a quarter more allocation. It is spread over numbered fields, a new journal page for each batch, and more objects for each task |
| Network loop | 3 to 4% more CPU. Answers in batches, the check for removed nodes and the table of marks each have 0.2 to 0.4% |
| Control loop | About 0.3%, a third of it for briefing the metadata voters |
| Collector | A node allocates 11% more, yet one made 75 young collections against 40. Its live heap is nearly the same: 116 MB against 111 |

Between old collections, the heap in use after a young one climbed to 500 or 690 MB, against 340 to 450 in 0.6.0. Survivors held nearly empty pages of 32 MB.
We did not find which objects those are. The baselines' snapshots, which keep flushed memtables alive, are an untested suspect.

## Wrong guesses

- **That the streaming exports cost more.** In simultaneous fulls, export threads took 15.6 and 16.3 µs an operation, against 16.1 and 17.8, for 9% fewer bytes. They spent as much CPU on giving way.
  We did not check whether they stayed on spare cores. By the code they leave them once under 0.75 of a core is spare, which is just where three cores that are 75% busy stand. That could turn a few percent of CPU into a doubled tail.
- **That one new feature stands out.** Read metrics have 0.1%. Named users, expiry and hot-key sampling were not among the largest differences. The audit took 0.4 to 1 µs in both.

In those fulls the collector took 5 µs an operation, against 0.6 and 2.1, and write p99 was twice that of 0.6.0. It was 1.4 to 1.7 times as high just before them. That is one run.

## Next

Try `InlineSmallCode=1000` in `bench/crowded` and `bench/failures-at-peak`. Record when background threads leave the idle class beside a full. Find what survives in the collector's medium pages.
