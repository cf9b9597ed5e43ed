# The metadata group, and how nodes get into a cluster

## The problem

Nodes, settings, jobs, protections and a directory of up to 100,000 ranges need one authority. It must stay under half
a core with 1,000 nodes, and reads and writes must go on without it.

## A service per term, not a replicated state machine

The group's log holds only rows. Whoever holds its lease loads them, decides in memory, commits the rows that changed,
and is thrown away when the term ends. Every reply waits until all earlier commits are durable, so a handler can answer
from memory, and a node can never hear of a GC threshold that is not committed.

The alternative was to apply commands on every replica. It was rejected by reasoning, not measured: liveness, placement
and the backup coordinator all depend on clocks and calls, so they would have needed a leader-only half anyway. The
price of our choice was the load at each change of leader, until [voters were kept warm](#warm-voters-and-counts-by-cohort): 755 ms of CPU for 100,000 ranges.

Descriptors are stored. Leaseholders, sizes and load are not: the nodes report them.

## What it costs

One `Leader` with 999 nodes and 100,000 ranges, on a fake lease and a simulated loop, in a throw-away test. Each node
reported once a second with news on 10 ranges. JSON both ways and the placement sweep are counted; sockets, Raft and the
garbage collector's threads are not. The machine was shared and busy.

| Second | CPU |
|---|---|
| The first, with all 100,000 ranges reported and the JVM cold | 1,338 ms |
| The second | 276 ms |
| Seven samples from the 5th to the 35th | 98 to 177 ms |

It has not been run with 1,000 real processes. Two costs are known and unmeasured: each "now" gathers every node's
spans, and clients with cold caches fetch routes from the leader, 256 at a time.

## Five real nodes and 995 stand-ins

`bench/metadata` counts the sockets, Raft and the collector too. This is one run of version 0.6.0 with 100,000 ranges and heaps of 1 GiB, on 12 cores of a busy machine.
Each stand-in has news of five ranges a second, and refuses every move, so placement never comes to rest. `status` is asked twice a second at most.

| What | Result |
|---|---|
| A split | 1.9 s at the median, and 4.4 s at most |
| `status` | 0.9 s at the median, and 2.5 s at most |
| The leader's process | 1.7 cores |
| The first split after the leader is killed | 10.6 s |

Of three real nodes with 20,000 replicas each, one was killed and restarted, on an early 0.7.0. `status` called all ranges whole after 88 s.
The node took 11 s to serve, and `ReplicaTable.publish` had 633 of its range loop's 740 samples in that time. After that the count fell by about 600 ranges a second,
which is the pace of the other two nodes' reports.

## Warm voters, and counts by cohort

| Change | Why |
|---|---|
| Nodes send their numbered news to every voter, each from where it has heard to | A successor need not load or relearn anything before it leads. A relay through the leader needs fewer connections, but a new voter would need a snapshot from it; not built |
| The rows are read during the term, and then all differences are written | Feeding followers from the log would be exact, but would leave a second path for a cold start; not built |
| Ranges that stand alike are one cohort | Whether a range is whole depends on its nodes' liveness and on time, so plain counters would need a walk at each such change. There are about ten cohorts for each node |
| A backlog is sent without a rest or a new listing, and the table of replicas is built once | These were the two causes of the slow restart above |

| One run each, as above | Before | After | Target |
|---|---|---|---|
| The first split after the kill | 10.6 s | 3.1 s | 2 s |
| Median `status` | 932 ms | 65 ms | 100 ms |
| Median split | 1,905 ms | 168 ms | |
| The leader's process | 1.7 cores | 1.7 cores | 0.5 |
| A restart with 20,000 replicas | 88 s | 8 s | 10 s |

The changes were not measured one by one. On six shared cores at a load of 100, the first three were 5.1 s, 154 ms and 188 ms.
There the control loop took 0.65 cores and the compiler 0.4. Half of that loop's samples were the placer's, mostly in `searchCopysets`, and a twenty-fifth were the counts.
That search now skips sets that cannot win, which is not in these figures. The benchmark cannot show a balanced cluster at rest.

A million ranges ran only on those six shared cores, with heaps of 2 GiB; `docs/scale.md` has the figures. Storing them took 234 s, so a first run ended at the benchmark's
limit of three minutes, and the second ran with that raised. We did not find out where the 9.9 s until the first split went.

**Several Raft groups for the directory** were not built. On the shared cores, ten times the ranges left `status` and splits no slower (106 and 141 ms against 154 and 188, at a somewhat lower load),
and in the profile at 100,000 the range loop and the store's writer had 16 of 286 samples. So the steady work does not call for them. The change of leader, and a start of all voters, leave that open.

The first version put news of the metadata group in the place of the first range of keys, since both start at the empty key. It passed 121 tests, and failed 44 of 300 `cluster` seeds.

## Jobs at 1,000 nodes: measured, and not redesigned

The targets, for a million ranges, are that four fulls all export within 2 s with under 1 MB of log each, and that continuous backup lags under 10 s. **All are missed at a tenth of that size.**
`RANGES=100000 HEAP=1g bench/metadata backups` ran twice, on six shared cores at a load of 50 to 80. Its stand-ins run the real `WorkHost`, and report a file every two seconds for each job. A million ranges were not run.

| | First run | Second |
|---|--:|--:|
| Until the four jobs had given out 3,980 shares | 15.1 s | 13.7 s |
| The slowest split beside them | 8.2 s | 0.6 s |
| Shares that were lost and given out again | 727 | 0 |
| Checkpoints, as JSON, after 35 s | 16 MB | 27 MB |
| A full in which nodes take no time | 21 s | 14 s |
| Lag, with every range changed | | 10 to 23 s |

The first run showed a lag of 3 s, which was false: the stand-ins reported no changes, and a real node's stale lease made the keyspace look covered.

By the code, the dispatcher takes two steps for each range, and pauses 10 ms after 1,000. So a million ranges cost 20 s for each job or round, on any machine. A checkpoint is 600 bytes for each file, or 1.5 GB of log for a full of 40 TB.

This design would remove both. None of it is built.

| Part | Design |
|---|---|
| The order | One call gives each node the job's work, and no extents. A node takes the ranges for which a hash of job and range picks it among the voters. Views may differ, so gaps and overlaps must be allowed |
| Checkpoints | Every few seconds a node stores a list of its new pieces in the backup's folder, as `Summariser` does today. Polls carry only totals, which stay in the leader's memory. A restarted node reads its own lists |
| Completeness | Nodes report the sum of `hash(end) - hash(start)` over their pieces, as `ChangeSurvey` does for leases. If the sums do not tile, the leader reads the lists, and today's dispatcher hands out the gaps. Publishing still checks the tiling exactly |
| Overlaps | A piece cannot be cut, so one of two that overlap is dropped, and its remainder becomes a gap |
| Rounds | Each leaseholder exports its own changed spans, so the survey is the order. The catalog must then name the nodes' lists, not copy a million pieces every round, which changes the backup format |
| Upgrades | Nodes of 0.6.0 need extents, so both paths stay until the gate opens |

## Removed replicas

Nobody tells a removed replica that it is gone, and with node-level heartbeats it may believe in its leader for ever.
Sending every replica in every report is 300,000 entries a second at the target size. A queue of removals for each node
is lost with the leader. So a report carries one sum of hashed range ids; only if it differs does the leader send its
list, and the node then asks about the replicas that are not on it. This was chosen by reasoning.

## Forming a cluster once

Single-decree Paxos over the join list would let any majority form the cluster. We chose less: the lowest address of
the list decides, by writing its own identity file, after a majority has said that it is in no cluster. Everyone else
learns by asking. It needs no acceptor state, and costs only that one node must be up for `init`.

A node that joins at a known address marks the old id as replaced, which starts repairs at once. That is only a hint:
if the old disk comes back, its id is active again, and the old-disk check decides whether it may vote. A join is
refused until the old id has been silent for 4 s, or two nodes that advertised one address would evict each other
for ever. On real processes, an old copy of a directory was refused 1 s after the node began to open it, and had a new
id 4 s later.

## What went wrong

- A `range merge` that reached a new leader after it had taken effect would have merged at the start of the merged
  range, removing a second boundary. Found by reading, while resolving a conflict.
- A change that spaced reports out compared the monotonic clock with a field that started at 0. On simulated machines
  whose clock is negative, nodes never reported. The simulated cluster tests caught it before it landed.

## The figures of 0.7.0 side by side

Each figure is one run of version 0.7.0, on 12 cores of a busy machine unless stated. `bench/metadata` has five real nodes and 995 **stand-ins**, which report
over real connections but hold no data. They split at once and refuse every move, so balancing never rests.

| Nodes | What | Result |
|---|---|---|
| Stand-ins, 100,000 ranges | The first split after the metadata leader is killed | 3.1 s, and no range was called unavailable |
| The same | `status` | 65 ms at the median, and 305 ms at most |
| The same | A split | 168 ms at the median, and 386 ms at most |
| The same | The leader's process, in its first minute | 1.7 cores |
| The same, on six shared cores (`bench/metadata backups`) | Four fulls, until every node has its shares | 14 s. Splits then took up to 0.6 s |
| The same | Their checkpoints in the metadata log | 27 MB in the first 34 s |
| The same | The lag of continuous backup, if every range changes | 10 to 23 s |
| Stand-ins, 1,000,000 ranges, on six cores of an overloaded machine | The first split after the leader is killed | 9.9 s, and no range was called unavailable |
| The same | `status`; a split | 106 ms at the median and 245 ms at most; 141 and 474 ms |
| The same | The leader's process | 1.05 cores, and 0.84 without balancing |
| Three real nodes, 20,000 replicas each | From one node's restart until all ranges are whole, without traffic | 8 s |

Every voter of the metadata group keeps the directory of ranges in its heap. By an estimate, that takes 1 KB for each range.

## What a new leader knows

Nodes tell every voter of the group what has changed in the ranges that they lead. So a new leader begins with what it has heard, and
reads the stored directory meanwhile. Until it has read that, it splits ranges but moves and merges none. A voter that has heard too little, as after a restart, reads it first.
