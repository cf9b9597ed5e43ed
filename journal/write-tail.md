# The tail of write latency at high load

## The problem

At half of peak, the worst five-second write p99 was 16 ms with no backup, against a goal of 10 ms beside one.

Timers around each stage of a write found no single slow one. On the shared machine at 350,000 operations a second, in
a window whose p99 was 7.5 ms inside the node, the stages' own p99s were: 1.5 ms in the range loop's queue, 0.3 ms for the
log's thread, 1.6 ms in `fdatasync`, 0.5 ms for the store's writer and 0.3 ms to apply. A write passes eleven such queues.

The kernel's scheduler statistics showed why they are slow. A node used 2.1 of its three cores, at a third of peak as at
half, since smaller batches cost more. The network thread and the range loop each spent a further quarter of their time
ready to run and waiting for a core. Writing out a memory table, a merge, and a collector's cycle (50 to 240 ms, every
four seconds) each took a whole core at the same priority. The network thread was 87% busy, and a write crossed it four
times: the request, the follower's append, the leader's acknowledgement and the reply.

The collector's pauses, stalls of the writer, and retry records were not the cause. The median safepoint took 0.2 ms, the
log that we read showed no allocation stall, and receipts took about 3% of the CPU.

## Options

Commit bfcb41d on an otherwise idle machine: three nodes of three cores, 450,000 operations a second, and full backups
back to back at a fixed `export.rate` of 48MiB. A throwaway patch read the settings from a file, and a script set the threads'
priorities, so that one cluster tried every row for five seconds, in a shuffled order. There were six clusters, three with
one network thread and three with two. Figures are the median of the six windows.

| Peers' frames are read on | Background threads | Request threads | Write p50, ms | Write p99, ms | Worst window | Cores |
|---|---|---|--:|--:|--:|--:|
| The network thread | Nice 10 | | 3.1 | 17.8 | 30 | 2.53 |
| The range loop | Nice 10 | | 2.5 | 12.3 | 18 | 2.50 |
| **The range loop** | **Nice 10** | **Slices of 0.4 ms** | 2.6 | 11.5 | 16 | 2.60 |
| The range loop ¹ | `SCHED_IDLE`, collector and JIT too | | 2.7 | 10.7 | 202 | 2.72 |
| The range loop ¹ | The same | Slices of 0.4 ms | 2.3 | 9.2 | 47 | 2.63 |

¹ With a gap of 1 ms between sends, not 0.5 ms.

- **Reading peers on the range loop** (de3935e) won in all six clusters. It moves receiving, decoding and TLS for all
  replication onto the one range loop: from 0.54 to 0.61 of a core in one sample. That lowers the most that a node
  with many cores can write, which was not measured.
- **Short slices** (a3c9923) won 9 of 12 pairs, which is weak. On the shared machine they cut the p99 of the range loop's queue
  from 2.5 to 1.5 ms. They cost a system call by number, and do nothing before Linux 6.12.
- **`SCHED_IDLE` lost despite its median.** Two windows had a p99 of 132 and 202 ms, and the one after the second had 795 ms,
  probably because starved work fell due all at once. On a machine with other busy processes it could stop a node altogether.
- **Nice 10 for upkeep and flushes** came with de3935e, and was not isolated here. On the shared machine it took the p99 inside
  the node from 8.0 to 7.5 ms, which is within the noise.
- **Two network threads** peaked at 1,002,000, 1,101,000 and 1,023,000 operations a second, against 905,000, 928,000 and
  1,074,000 for one. They did not shorten the writes' tail, and took 0.14 of a core more at this load, which a backup needs. We kept one.
- **Syncing segment files every 256 KiB**, not 2 MiB, changed nothing: 13.2 ms against 14.2.
- **Answering cache misses on the network thread** gave 9.2 ms against 11.6 inside the node, on the shared machine. That bounds
  what a cheaper hand-off to the readers could gain. It cannot be kept, since a miss may wait for the disk.

[Pacing and the collector](pacing-and-collector.md) has the gap between sends, and the collectors.
[Background work](background-work.md) has later profiles and changes.

## The goal is still missed

The median window is 11.5 ms beside a backup, and the goal is 10 ms for the worst. The node is then 87% busy, and six
threads that serve each write share three cores. One of the 54 windows had a p99 of 66 ms that we cannot explain.

The design that would reach it has one thread for each core, which owns some ranges and their connections, and applies their
entries itself. A write would pass three queues, not eleven. Upkeep and exports would run on those threads in steps of a fraction
of a millisecond, so that the node, not the kernel, decides what waits.

## Wrong guesses

- We took a p99 of hundreds of milliseconds on the shared machine for the node's. The node that we timed showed 7 ms, and reads
  were as slow as writes, so it was probably the load generator, which had only three cores.
- Touching the whole heap at the start seemed to halve the time of a load. The slower run was also the first on a new virtual
  machine, so this proves nothing. It would make a node start more slowly, and we left it out.
