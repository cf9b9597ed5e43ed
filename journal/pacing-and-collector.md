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

## Measurements

Commit 1c7933f, `bench/throttles --loads 50`, three nodes pinned to three cores each on an otherwise idle virtual
machine, three alternating runs. The latency is the worst five-second write p99 at half of that run's own peak.

| Setting | Peak, thousands of operations/s | Write p99, ms |
|---|---|---|
| **ZGC, gap 0.5 ms** | 367, 588, 571 | 10.0, 9.9, 13.8 |
| ZGC, no gap | 484, 586, 677 | 27.4, 16.9, 15.7 |
| G1 with huge pages and a 5 ms pause goal, gap 0.5 ms | 500, 472, 721 | 11.8, 22.4, 20.0 |

The peaks overlap and decide nothing: each is a single five-second window, and they rose from run to run whatever the
setting. The kept setting had the lowest p99 in all three rounds, but in two of them it also ran at a lower rate than
its rivals. That is weak evidence for both choices. ZGC stays because its pauses do not grow with the heap. We used a
4 GiB heap throughout, and did not compare sizes.

## Wrong guesses

- We expected G1 with huge pages to win clearly, since ZGC's heap is shared memory and got no huge pages on this
  kernel. One early run agreed (391,000 against 333,000), and the next did not (505,000 against 586,000).
- We tuned the range layer first. The store's writer was the limit, and replacing it did far more:
  see [storage-layout.md](storage-layout.md).
- Export threads run at a lower priority (nice 10), so that requests get a busy core first. The run that was to compare
  this with equal priority failed to start, so its benefit is unmeasured.
