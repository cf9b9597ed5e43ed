# Failures at peak: the compiler, and the clients' routes

**Problem.** Four targets at 60% of what the other nodes can carry: no error and normal latency 3 s after a zone is lost; a write p99 under 50 ms while it returns;
normal 5 s after a node is starved; and normal 5 s after all nodes serve again. Two of these had never been measured by `bench/failures-at-peak`.

## Where the time went

Three nodes of two cores and 700 ranges, at 30,000 or 40,000 operations a second, on a busy machine with a profiler attached. Each figure is one run.

| Phase | Profile |
|---|---|
| The 12 s in which restarted nodes begin to serve | The C2 compiler 35% of the nodes' CPU, C1 9%, range loops 12%, network loops 7%, control loops 6%, rehearsals 3% |
| The five seconds after a zone is lost | C2 takes 0.35 to 0.42 of a core on each survivor, which is most of what was spare |
| A zone's return | On a survivor, C2 takes 0.15 to 0.2 of a core, the control loop 0.1 for reports and placement, and reading old entries 0.05 |
| The load generator during the outage | Up to two thirds in the client's sweep, half of that searching for routes |
| A starved node | It gave its leases away after 3.4 s. In a later run, writes stayed slow for four seconds after that step |

Nodes of one core were still compiling after 40 s of load, so that size measures only the warm-up.

## Less inlining

`bench/serving-cpu` on three nodes of three cores, two clusters side by side. Each cell has two runs. A third round is left out, in which the host withheld processors and peaks were 80,000 to 154,000.

| Flags | C2's µs for an operation, 20 s into the load | All other µs | Peak, thousands |
|---|--:|--:|--:|
| None | 6.8, 7.6 | 60, 63 | 242, 228 |
| `InlineSmallCode=1000` | 4.3, 5.8 | 61, 63 | 227, 250 |
| **`InlineSmallCode=500 FreqInlineSize=150`** | 3.2, 2.7 | 65, 64 | 235, 239 |
| `InlineSmallCode=600 FreqInlineSize=80 MaxInlineLevel=5` | 2.9, 2.9 | 68, 68 | 202, 221 |

The chosen row halves the compiler's work, and costs about 5% of the other CPU at a steady load. The last row cut C2 from 41 to 16 CPU-seconds in a whole run, but loses a tenth of the peak.
Adding `PerMethodTrapLimit=0` to it, so that a failover throws no code away, made every phase slower in one run.

## Routes in bulk

A client mended each route only after a request had been late on it, and it has hundreds of routes to one node. Now the first lease that is found to have left a late node makes the client ask a follower about
all the others (`Successors`), at most four times a second. Requests that wait for that node go to the new leaders at once. Pushing routes from the nodes was not built: they would have to track what each client uses.

In `OverloadTest`'s model this also ended the refusals when a third of the nodes is lost at 95% of what the others can carry.

## A starved node decides sooner

After its third bad window the node asked its range loop for its peers, and then the peers for their delays. Each step waited for its next slice of CPU. It now keeps the list at hand, and asks after the second window.
It decided after about 2.3 and 1.8 s in two runs, against 3.4 s in one before.

By the code, the rule needs all four peers of a node that has four. So beside one dead node, or a second starved one, such a node keeps its leases.

## Against 0.6.0

Three nodes of three cores at 70,000 operations a second, on a quiet machine, alternately with 0.6.0. Both had the new client. Each cell has three runs, and the host withheld some CPU in the first.

| Fault | Figure | 0.6.0 | Now | Target |
|---|---|---|---|---|
| Zone lost | Normal after, s. No run had errors | 2.2, 1.0, 1.3 | 1.6, 0.8, 1.5 | Met by both |
| It returns | Worst second's write p99, ms | 178, 36, 66 | 53, 29, 30 | Missed once |
| A node is starved | Normal after, s | 8.4, over 10, 7.5 | 3.3, 2.2, 5.2 | Missed once, with 18,283 errors |
| All restart | Normal after `status` answers, s | 10.5, 0.9, 3.6 | 1.4, 1.8, 2.3 | Met |

This is milder than the targets' terms. The load was not set from a measured peak, and is probably under 60%. The zone was away for 12 s, not 40, and was whole after 12 to 14 s.
`status` answered 11 to 12 s after the kill, and runs with a restart had 260,000 to 301,000 errors, against 309,000 to 511,000 with 0.6.0.

## On smaller, crowded nodes all four targets are missed

These are single runs on nodes of two cores, most with a profiler, on a machine so busy that write p99 was 15 to 90 ms before the faults. They were not alternated with 0.6.0, and the load was not set from a measured peak.

| Fault | Build | Result |
|---|---|---|
| Zone lost | Before these changes | No error. Each second's write p99: 61, 1303, 1835, 188, 87, 38 ms, and up to 81 afterwards |
| | With the least inlining | No error. 50, 1442, 62, 48 ms, and up to 91 afterwards |
| | All changes | No error. 74, 1581, 1196, 22, 48 ms, and up to 64 afterwards, as before the fault |
| It returns after 20 s | Before | Worst second 428 ms, whole after 19 s |
| | With the least inlining | 178 ms, whole after 16 s |
| It returns after 40 s | All changes | 126 ms, whole after 21 s |
| A node is starved | All changes | No error. 97, 1434, 1483, 3424, 3555, 1028, 216 ms, and up to 369 afterwards |
| All restart | All but the routes in bulk | First answers 9 s after the kill, `status` after 17 s, and p99 near 55 ms 10 s after that. Over 200,000 errors |
| | All changes | The backlog is gone 11 s after `status` answers. Over 240,000 errors |

Next to try: after a restart the metadata group leads five seconds later than the first ranges serve. By the code, it takes its turn among all ranges in the replay, and reads its rows on a background thread.

## What failed

After an outage a client serves its old requests and refuses new ones. We tried refusing nothing while the age of a node's answers falls fast enough to reach zero within the timeout.
`OverloadTest` still had 4,500 refusals: a window's answers pause for over a second when it shrinks, so the gain does not show within the patience. It would also have delayed the return to normal. The commit is named
"Try refusing nothing while a node gains on its backlog".

We took a drop to 2,000 operations a second, late in each recovery, for a stall of the cluster. The nodes were not busy. It seems to be the load generator, whose loops were too far behind to close their windows on time.
