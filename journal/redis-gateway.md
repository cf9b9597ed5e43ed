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

## Throughput

Pipelined traffic reached 29% of the Java client's peak. There were three causes.

1. **One thread.** A profile showed a node's one network thread at 96% of a core. It carried the Redis sockets, the
   second hop and Raft's frames. The gateway now has loops of its own, two for every three cores. It also answers from
   its own node's memory, with no message, when that node has the lease.
2. **Hot keys.** Each change from write to read and back cost a round trip. A write now passes a waiting read, which is
   then answered as of the write's timestamp minus one. That instant is after the read arrived and after the
   connection's earlier writes, so the answer is linearizable. If the write fails there is no such instant, and the read
   gets an error that is safe to retry. Answering a read from the preceding write's own value (reasoned) is wrong if that
   write was already sent, since someone else may have overwritten it before the read arrived.
3. **The benchmark.** Replies come in order, so a read is in flight for as long as the writes ahead of it. With 4,096 in
   flight and 15 ms for a write, no gateway can pass 273,000 a second. The Java client's reads finish at once, and leave
   their places to writes. The load generator's CPU was not the limit: it used 1.9 of 3 cores.

Thousands of operations a second. Three nodes of three cores on a shared machine, 78% reads, zipfian, one run of 3 s each:

| | Before | Two loops (kept) | Three loops |
|---|--:|--:|--:|
| Java client, 4,096 in flight | 706 | 603 and 663 | 722 and 837 |
| Redis, 4,096 in flight on 192 connections | 184 | 290 | 276 |
| 16,384 on 192 | 246 | 428 | 486 |
| 16,384 on 48 | 290 | 520 | 494 |
| 16,384 on 768 | 184 | 460 | 440 |
| 4,096 on one | 55 | 133 | 146 |

`bench/compare` now uses 16,384 on 48. With the old setting the result is still under half of the Java client's. The
Java client gains little from 16,384 (722 against 676), and here it is limited by the load generator's three cores.

The changes were not measured apart. A connection within the process for writes, and holding replies back to save
system calls, were only reasoned: the first keeps all the encoding, and the second adds latency to a loop that latency
already limits. System calls are still about 40% of the gateway's time at 4,096 on 192.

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

## When a connection ends

If a connection ends before a write is answered, treat the write as `UNKNOWN`:

| Event | What the node does |
|---|---|
| The connection breaks | It starts none of the remaining commands. A write that may have reached a leader can still land for up to 20 s |
| The client closes only its sending half | It runs and answers all the commands. A write's 20 s then count from the last sign that the client takes its replies. So a write that is queued behind a 20 s command gets `UNAVAILABLE` |
| The client calls a plain `close` | The same, until a reply is refused. Before that, the node cannot tell this from a half close |
| The node was frozen, and reads the write only afterwards | It counts the 20 s from the start of the freeze, or from the connection's TLS handshake if that came later |
| The network or a proxy holds up both the write and the close | It applies the write whenever that arrives, unless the write has a `DEADLINE` |

A client that gives up on a write should close with a reset (`SO_LINGER` 0). That drops what its own machine has not sent yet.
Use `DEADLINE` where a late write would do harm.

A node that is stopped gracefully gives each connection 5 s to end a transaction that it has begun with `WATCH` or `MULTI`. A crash or a cut gives it none.
Pipelined commands that still wait for their turn 3 s later get `UNAVAILABLE`, and those that are running get another 3 s to be answered.
