# A frozen zone gave long stalls, and refusals at the healthy nodes

**Found by** [the run of 0.5.0](../large-runs.md#the-run-of-050) on 60 machines that were 59% busy.

**How it showed.** A zone froze for 10 s. The longest stall was 15 s, and 117,288 requests were refused with "cannot keep up".

**A cause, shown in a model.** Each client finds each lost range's new leader by itself, with a probe to each member that is left.
The probes are paced, but their number is not: two for every client and range. In that run it was up to 1.3 million, or over a second of
the whole cluster's traffic. They come just when the other nodes have half as much work again, and the failover's backlog. The client then
sees a node that stays behind for 2 s, and refuses.

`OverloadTest`'s model has about the same ratio of probes to traffic. One of its three nodes froze for 10 s, and new leaders came after 1.2 s:

| Load before the freeze | Refused | Slowest success | If probes cost a node nothing: refused | Slowest success |
|---|--:|--:|--:|--:|
| 45% | 0 | 3.3 s | 0 | 1.6 s |
| 59% | 313 | 4.8 s | 0 | 2.0 s |
| 65% | 2,171 | 4.5 s | 0 | 2.0 s |
| 70%, which two nodes cannot carry | 6,452 | 4.7 s | 1,401 | 2.8 s |

At 59% that is 1.8% of ten seconds' requests, and the large run had 1.0%. The model charges a probe as much as any request. That is too
much for the CPU, but about right where packets are the limit, as they were on those machines. Probes were not counted there.

**With real processes.** These shared ten cores with the load generator and other work, and had 48 clients and the payments mix. A slow node
was stopped for a part of every 100 ms. Each row is one run, with a zone frozen for 10 s, and counts from the freeze on.

| Build | Nodes, ranges | Operations a second | One slow node | Longest stall | Refusals |
|---|---|--:|---|--:|---|
| 0.5.0 | 9, 2,100 | 12,000 | No | 1.8 s | 0 |
| 0.6.0 | 6, 1,400 | 20,000 | 60 ms | 1.7 s | 0 |
| 0.6.0 | 6, 1,400 | 70,000 | 60 ms | 2.3 s | 0 |
| 0.6.0 | 6, 1,400 | 90,000 | 80 ms | 4.7 s | 32, after the zone's return |
| 0.5.0 | 6, 1,400 | 90,000 | 80 ms | 4.7 s | 1,683, after the zone's return |

The last two were near their limit before the freeze, and 0.5.0 more so. Two more runs pinned each node to one shared core, and say nothing
about the zone. In one the generator fell behind. In the other, a slow node alone set off lost leases and stalls of 20 s, at a load of 100.

**Not explained.** No freeze gave a stall of 15 s. With a zone gone, every write needs both of the other replicas, so the slowest machines can
no longer be left out. A request that a node has taken is never refused. That may be the rest. Cold caches were not tried: our data fitted in memory.

**A wrong guess.** [The fix for short timeouts](failover-is-taken-for-overload-under-a-short-timeout.md) does not touch this. A stall is 1.5 s
at the default timeout, before it and after.

**Not fixed.** No fix was tried. The survey already asks each node about many ranges in one call, but only once a second, and its answer only starts
probes. Letting it name the leaders as soon as one search succeeds would save most of them. That changes its reply, and [how searches are paced](../leader-searches.md).

**Test.** `OverloadTest.losingAThirdOfTheNodesFailsNothingIfTheOthersCanJustCarryTheLoad`. It passes since 0.7.0, whose client finds a dead node's successors in one call. The long stall is still not explained.
