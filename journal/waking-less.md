# Waking less often

## The problem

At Larkspur's load a node gets 19,200 requests a second on 170 connections, so each comes by itself. An operation then
cost 92 µs of CPU. A C program that only sends the same packets and makes the same fsyncs took 40 µs on the same machine,
with the same 0.5 ms between a leader's sends; 35 with 1 ms, and 27 with 2 ms. The nodes switched context 1.4 times for
each operation.

## Options, each by itself

Three nodes of four cores and a generator on four more, on a quiet 32-core virtual machine: 57,600 operations a second, 22%
puts. A throwaway patch on 91ac8a2 read the settings from a file, so that one cluster tried each row for five seconds. Ranges
are over two or three clusters, and a single figure is one window. To *rest* is to sleep for a fixed time after a turn,
during which no packet or task wakes the loop.

| Change | CPU, µs | Read p50, ms | Write p50, ms |
|---|--:|--:|--:|
| None | 88 to 98 | 0.24 to 0.29 | 1.5 to 1.7 |
| The range loop rests 0.2 ms | 77 to 78 | 0.26 to 0.31 | 2.0 to 2.1 |
| The range loop rests 0.4 ms | 65 | 0.25 | 2.4 |
| The network loops rest 0.15 ms | 90 | 0.43 | 1.8 |
| The network loops rest 0.3 ms | 85 to 93 | 0.57 to 0.64 | 2.0 to 2.4 |
| The network loops rest 0.6 ms | 73 | 0.77 | 2.2 |
| 1 ms between a leader's sends | 81 to 83 | 0.26 to 0.35 | 1.8 to 2.0 |
| 2 ms between them | 67 | 0.25 | 2.2 |
| Followers apply only every 3 ms | 89 to 90 | 0.25 to 0.35 | 1.6 to 1.8 |
| The generator's loops rest 0.3 ms | 87 | 0.68 to 0.74 | 2.1 to 2.2 |
| One network loop, not two | 77 to 88 | 0.28 to 0.34 | 1.6 to 1.9 |
| Rests of 0.5 and 0.4 ms, 1 ms between sends, followers every 3 ms | 58 | 0.68 | 3.2 |
| The same with 2 ms between sends | 54 | 0.70 | 3.7 |

- **The range loop's rest gains most,** because it also batches what that loop hands on: the log's and the store's threads
  went from 18 µs to 10.
- **One network loop** saved 10 µs, but its p99 was often over 20 ms, where two had 4. We did not find out why. That cluster
  always had the machine's other half, which did worse in later trials too.
- **Lazy followers** save 3 µs of the store's writer, which the range loop's rest saves anyway.
- **A resting client** saves itself 7 µs of 46, and the nodes 5. We left clients alone: it doubles a read's time in a process
  whose CPU is not ours, and in the generator it would only flatter the nodes.

## The choice

Both kinds of loop look for work every 0.4 ms, counted from the start of a turn, so a loop that is busy never rests. They do so
only in a *crowd*: at least 64 connections, and 7,500 to 60,000 frames a second. A rate alone would not do. One client that waits for each
answer reaches that rate too, and would lose most of its speed. Redis clients reach the ranges through a few connections of
the gateway's, so they are no crowd.

Netty's leak detection is off as well. In a profile its stack traces were 3% of the network loops.

`bench/serving-cpu` then compared 21bafa3 with 39d7354, which has both changes. They ran at once, and changed halves of the machine
between runs. A third run is left out, since the host took the cores away for 295 s.

| Traffic | | Before: first half, second | After: first half, second |
|---|---|---|---|
| 57,600 a second on 170 connections | CPU, µs | 107, 102 | 75, 71 |
| | Read p50, ms | 0.26, 0.31 | 0.59, 0.63 |
| | Write p50, ms | 1.6, 1.8 | 3.0, 3.0 |
| | Write p99, ms | 3.8, 28 | 5.3, 14 |
| One write at a time | Write p50, ms | 0.77, 0.88 | 0.77, 0.80 |
| 170 clients that each wait for their answer | Thousands a second | 170, 132 | 136, 131 |
| | CPU, µs | 50, 55 | 40, 41 |
| Peak, on 170 connections | Thousands a second | 404, 233 | 327, 343 |

- **CPU fell by 30%,** from 2.6 times the floor's to 1.8. The goal of 1.3 is missed. This table counts the compiler, which the first does not.
  The last rows of the first table come nearest, at 1.35 to 1.45, for a write p50 of up to 3.7 ms.
- **A write pays 1.3 ms, and a read 0.3.** We accept that because the promise is a p99 on machines that are short of CPU. That the p99 gains
  there is reasoned: these machines had cores to spare.
- The peak runs were bound by the generator, and cannot tell a loss of a fifth from none. Rests saved no CPU there, so we added the upper
  limit on frames afterwards. Its effect was not measured.
- Where a write's 3 ms go, by the [stage metrics](../docs/monitoring.md#why-is-write-p99-high): arrival 0.4, queue 0.2, pacing 0.3, fsync 0.9,
  majority 0.6, apply 0.4, commit wait 0.01 and reply 0.3.

## What is left

A profile of a resting node, on a busy machine: a third of the network loops' time is `send`, which on loopback includes
delivering the packet and waking the client, and an eighth is `recv`. The floor pays those too. No Java method had over 3%.
The log's fsyncs take 7 µs. Applying on the range loop would save the writer's 3 µs at most, so it was not tried.

## Cold code: the JDK's ahead-of-time cache

A node's first backup has the worst window, so we trained a JDK 25 cache, with method profiles, on a node that took a load,
payments traffic and two backups. It has 58 MB and works with ZGC. Each cluster below started, loaded a million keys, and took
57,600 operations a second with two backups. Two ran at once, on halves of the machine.

| Half | Nodes | Start, s | Compiler CPU, s | Backups, s | Write p99 in the first and second backup, ms |
|---|---|--:|--:|---|---|
| 1 | As they are | 3.8 | 16.9 | 3.5, 3.2 | 50, 8.5 |
| 2 | With the cache | 3.4 | 16.6 | 3.7, 3.6 | 76, 20 |
| 1 | With the cache | 3.4 | 15.0 | 3.0, 3.1 | 6.6, 9.0 |
| 2 | As they are | 3.4 | 14.8 | 3.2, 3.0 | 19, 18 |
| 1 | With the cache, and the heap touched at the start | 6.0 | 15.9 | 3.4, 3.3 | 11, 8.4 |
| 2 | The heap touched at the start | 6.0 | 15.4 | 3.4, 3.2 | 50, 19 |

The first half won each pair, whichever nodes it had. The cache holds classes and profiles but no compiled code, so the
compiler works as long as before, and the start and the backups took as long. We left it out: it needs a training run for each
JDK and set of jars, and three pairs show no gain. They could have missed a small one. It is worth another try once the JDK
caches compiled code.

## Garbage on the write path

On small machines the range loop and the store's writer allocated 6 KB for each applied write, which drives the collector when the heap is
1 GiB. The goal was to halve that, and their CPU. **Both are missed.**

Two clusters ran at the same time, so that they shared the noise of a machine with a load of 45 to 110. Each had three nodes, 600,000 keys
in 400 ranges, and 20,000 payments operations a second on 24 clients. Figures are for one node over 20 s, from the JVM's counters for each thread,
and each pair ran once. The changes were measured together, but each is mostly on threads of its own.

| Change | Thread | MB/s before, after | Cores before, after |
|---|---|---|---|
| A leader sends by the last tick's promises and reads no clock; the clock has a buffer for each thread; fewer views and streams | Range loop | 16.5, 12.5 | 0.236, 0.231 |
| A write's value is copied from the cache once, and a write of one step needs no maps | Store writer | 15.0, 11.5 | 0.084, 0.077 |
| A small answer to a read is built in a scratch buffer; the same clock | Network loops | 13.8, 9.9 | 0.370, 0.378 |

So a quarter of the garbage went, and the CPU did not change by more than such a pair can show. What is left is flat: the largest items
are the copies of a payload into a frame, out of it, and into a step, at about a tenth of a thread's each. Avoiding those needs values that are
slices of shared buffers, all the way from the socket to the memtable.

Two throwaway patches lost, each beside the code above:

| Tried | Range loop, cores | Writer, cores | Median put, ms | Why, by guess |
|---|---|---|---|---|
| News of a commit waits up to 100 ms for the next entry, instead of one tick | 0.415 against 0.388 | 0.123 against 0.095 | 1.76 against 1.75 | Replicas stay awake and are ticked, and followers lose the batch that a tick gave them |
| The log starts its next batch before it runs the last one's callbacks | 0.323 against 0.324 | The same | 3.30 against 3.23 | The callbacks are short here. It may differ where the range loop is short of CPU |

Flattening the sessions' receipts was not tried. It would save cache misses, which this machine is too noisy to count.

## Wrong guesses

- We expected the network loops' rest to matter most, since they are woken most. It saved only 6 µs at 0.3 ms.
- In that profile, growing ZGC's heap took an eighth of a young node's CPU, much of it on the range loop. Touching a 4 GiB heap at
  the start cost 2.6 s, and no figure above improved, so it stays off.
