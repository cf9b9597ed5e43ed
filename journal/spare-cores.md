# Background work on spare cores

## The problem

At real size on virtual machines of 6 cores, write p99 was 100 ms or more beside a backup, where a program that only sends
and fsyncs had 17 to 29. We had blamed the hosts. Three measurements on one cluster, with uniform keys, said otherwise:

- A real-time thread on each core that woke every 5 ms was late by over 10 ms twice in 45 s, on three nodes together. So the
  machines were not being paused.
- The kernel's statistics had each serving thread waiting for a core for 1.5 to 2 times as long as it ran.
- The machines used 4.3 to 5 of their 6 cores, and about one stayed idle even when the nodes could not keep up.

So the node was short of CPU. Most of the cure is [cheaper reads](asynchronous-reads.md). This entry is about who gets a core first.

## Options

A script changed the threads of three running nodes every 15 s, beside a full backup at 33 to 36 MB/s a node. A cell lists the
write p99 of each five seconds, in ms, as one generator saw it. Only rows of one trial compare, since the hosts' load drifts.

| Trial | Change | Write p99 |
|---|---|---|
| 1, e9b2e4e | None | 118, 82, 101 |
| | Serving threads at nice -10 | 111, 74, 107 |
| | Only the loops and writers at nice -10 | 224, 208, 161 |
| | Collector, compilers and flushes at nice 10 | 225, 90, 96 |
| | Background threads and C2 in the idle class | 134, 90, 113 |
| | Loops and writers real-time | 651, 831, 4,227 |
| | All serving threads real-time | About 5,000, with allocation stalls and errors |
| 2, with asynchronous reads | None, three times | 170, 95, 106; 197, 90, 101; 332, 113, 138 |
| | Each kind of thread pinned to cores of its own | 120, 75, 101 |
| | The range loop and the writers alone on one core | 129, 81, 65, but reads 106, 68, 52 and not 70, 37, 48 |
| | The range loop and the writers real-time | 144, 96, 135 |
| 3 | None, three times | 247, 77, 207; 142, 60, 101; 89, 140, 200 |
| | **Background threads and compilers in the idle class**, twice | **55, 44, 60; 55, 43, 75** |
| 4 | None, twice | 196, 130, 58; 91, 74, 110 |
| | **The idle class**, twice | **84, 61, 57; 46, 39, 48** |
| | The same without the compilers | 124, 65, 83; 66, 66, 77 |
| | The same with the collector and flushes too | 150, 39, 123; 54, 41, 60 |
| | Background threads and compilers at nice 19, in the batch class | 75, 47, 61; 52, 51, 40 |

Raising the serving threads does nothing, or starves the readers and the collector that they depend on. Lowering the rest a long way
halves the tail, but only once the node has some room: in trial 1 it had none.

## The choice

The idle class, with the compilers, and only while it is safe. An [earlier trial](write-tail.md) had rejected it, because starved work
fell due all at once and a busy neighbour could stop the node. Nice 19 has the same danger and cannot be undone either. So `SpareCores`
looks four times a second, and takes the threads out of the class unless three quarters of a core were idle, or were used by those threads. It
acts only beside a crowd of clients, and only if a trial shows that the process may leave the class again. The systemd unit grants that.

The rule took three tries. With half a core of idle and own time together, a backup fell to 25 MB/s a node on machines that lost
1.3 cores to their host. With a whole core together it was 30. Idle time on a full machine comes in gaps too short to use, so the two are no longer added.

## Other things that were tried on the same cluster

| Change | Result |
|---|---|
| No pacing of frames; no rests; a rest of 1 ms; 2 ms between a leader's sends | Write p50 of 20 to 29 ms against 19 and 25 for no change, and no p99 stood out. Without rests the loops waited a third longer for cores |
| Generational Shenandoah, with huge pages and compact headers | About a tenth less CPU for the loops, against the tunnel's on the same machine, in three nodes' runs. That is near the noise, and it [lost at the peak](pacing-and-collector.md) before, so ZGC stays |
| G1 with the same flags | No clear gain, and pauses of 18 to 23 ms |
| Keeping libraries away from C2 | Not built. The S3 client, Jackson and their helpers were under a tenth of the compilers' time |

## Wrong guesses

- **That the tail came from stolen cores.** Steal makes it worse, but the node with 0.1 stolen had the same queues.
- **That the generator's figures were all the node's.** Its growing heap spent 0.1 of a core on first touches, on the threads that
  take the times. Runs on virtual machines now touch it in advance.
- **That timing a conditional update with its get explained much.** Reports now time the put apart too. Its p99 is about a tenth lower.
