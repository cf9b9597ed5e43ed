# The Redis gateway: order, cursors and memory

## Order within a pipeline

The interface promises that pipelined commands on one key take effect in order, and that others run concurrently. The
Java client orders only writes among themselves, so the gateway has to order the rest.

- **One command at a time for each connection** (reasoned only). Simple, but a pipeline of writes would pay a
  replication round for each.
- **A lane for each key in use** (built). Consecutive writes are in flight together. A read has the lane alone, since
  of two overlapping reads the later may see the older value. Reads that queue behind one another share one read, which
  is linearizable because all of them arrived before it started.

A test runs 2,000 random pipelines against a store that works in random order, and compares the replies with those of
running each command alone.

**A wrong guess:** scans first waited for everything before them, and held up everything after. I took them to be rare.
With 5% scans at 5,000 operations/s over six connections, the open loop fell seconds behind (read p99 4.6 s). The
machine was overloaded too, so the share of each cause was not measured. A scan now waits only for commands in its
span, and the same traffic on a new, unpinned cluster kept up, with a read p99 of 20 ms.

**Still open:** on a hot key, each change from write to read and back costs a round trip. Three unpinned nodes on a
machine shared with other work (load average 67 on 32 cores), default workload, 8,192 in flight, one run each:

| Way in | Operations/s |
|---|---|
| Java client | 394,785 |
| Redis, 192 connections | 246,252 |
| Redis, 48 connections | 143,410 |

With each node pinned to three (shared) cores and 4,096 in flight: 215,713 through the Java client, and 110,450 over 96
Redis connections. A node's one network thread took 22% of a core in the first and 45% in the second. Reasoned, not
built: let a write pass a waiting read, and answer that read as of the write's timestamp minus one.

## SCAN cursors

Clients parse a cursor as a number, some as a double, and no key fits in 53 bits. So the node keeps a table from cursor
to resume key and snapshot. It is shared by all connections, because pools change connection between pages. It drops
the oldest entry first: a frequency-based cache would turn away the newest, which is the next to be used (reasoned).

## Replies of unknown size

A `GET` of 20 bytes can bring 4 MiB. The first version charged each command for a reply of 64 KiB, or as large as the
recent ones. A test with a client that never reads showed the hole: 273 reads of 1 MiB were started. A run of small
replies would have opened the window to 4,096. The guess now starts at 1 MiB, and real sizes count against a budget for
the node. When that is used up, a large read that cannot be sent at once is answered with `OVERLOADED`. Twenty
connections that each pipelined 120 reads of 4 MiB at a node with a 1 GiB heap got 1,271 values and 1,129 refusals, and
the node went on serving.

## Where it differs from Redis

Replies were recorded from Valkey 9.1.0, and are replayed as a test. One difference is on purpose: after `MULTI`, Redis
finds a bad option only in `EXEC`, and runs the other commands. Here it aborts the transaction. Otherwise a
`SET ... EX`, which is not supported, would apply the rest of a payment without it.
