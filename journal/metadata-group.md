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
price of our choice is the load at each change of leader: 755 ms of CPU for 100,000 ranges.

Descriptors are stored. Leaseholders, sizes and load are not: each node sends them again to a new leader.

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
