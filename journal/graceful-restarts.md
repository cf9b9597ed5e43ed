# The stall of a graceful restart

The goal is no stall over 100 ms. The first fault run on separate machines saw 111 ms as the median and 329 ms at worst,
and we guessed at a cold JVM. `bench/restarts` shows the slowest request of every five seconds around a restart.

At 50,000 operations a second, on three nodes of three cores of a busy machine, the stop itself cost 47 and 40 ms. The
stall came about six seconds later, at 138 and 121 ms, when the node was given a third of all leases within a second and
served them with code that had never run.

| Option | Result |
|---|---|
| Wait longer before giving leases back | Reasoned: the leader's code stays cold however long a node follows |
| Rehearse requests at start-up | Reasoned: every start pays, and the JIT compiles for traffic that is not real |
| **One lease, then twice as many every two seconds** | 98, 75 and 59 ms in the same windows. Built and kept |

The cost is that balance returns later: after 10 s for 16 leases, and 24 s for 1,300. A new metadata leader also starts
every node's allowance again, which delays only balancing. Failover and drains do not go through this limit.
[Evidence has since replaced the clock](lease-moves.md#leases-by-evidence).

## With TLS, merges and lease moves

The fault test restarts nodes in quick succession while an operator merges ranges and moves leases. It saw stalls of up
to half a second. We first blamed the client's new pacing of leader searches, and the balancer. Laying the slow requests
beside the operator's commands showed other causes.

| Stall | Cause | Change |
|---|---|---|
| 481 and 495 ms at the return | A waiting `move-lease` ran as soon as the node reported, past the limit above | A leader moves no lease to a node that came back in the last 4 s |
| 217 and 255 ms at the return | A waiting merge froze its range until the cold node had answered | Merges wait for the same 4 s |
| 796 ms after the stop | A merge froze its range for a stopped node that still counted as alive | They also wait for 4 s after a node begins to refuse leases |
| 113 to 191 ms at the stop, in the Java client | It dialled the new leader only after the handover. Inferred from which requests ended together, and not traced | Clients connect ahead to the voters of the ranges that they use |
| Not measured alone | The next node to stop gave half of its leases to the one that had just started | It prefers nodes that have been back for 15 s |

The first three are decided by the range's leader from its heartbeats, so they hold whoever asks for the change. They
hold after a freeze or a partition too.

Each run below had six restarts in 70 s, on three nodes of two cores, with
`python3 -m faults local --isolate --tls --timed --nodes 3 --restores 0 --faults restart`. The machine and its disk were
shared, and it was busiest during the first run, so the gain is not all ours.

| Build | Longest write of a restart, ms: median | Worst | Restarts over 100 ms | Longest write outside the restarts | Load average |
|---|---|---|---|---|---|
| Before, 29110aa | 181 | 538 | 5 | 201 | 86 |
| Without the changes to merges | 140 | 796 | 4 | 158 | 50 |
| All changes | 75 | 95 | 0 | 319 | 43 |
| All changes, again | 99 | 122 | 2 | 274 | 41 |

**The goal is still missed.** The two stalls over 100 ms came 0.9 and 1.5 s after SIGTERM, and we did not find their
cause. Also, the test counts a restart as over once the cluster is healthy, and leases now return after that. The worst
writes outside the restarts came in those next seconds, so part of the stall has moved and not gone. A node that loaded
its classes and profiles from an ahead-of-time cache, as the commands do, would be less cold. That is not built.
