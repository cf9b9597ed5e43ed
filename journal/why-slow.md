# Saying what the slowest requests waited for

## The problem

An operator who saw p99 rise during a backup could not tell whether the backup was to blame. We could not either: tracing the tail of 0.7.1 took a
kernel tracer and two probes. The product had stage metrics, with four gaps:

- They covered one write in 16 and no reads, so the slowest requests were mostly missed.
- Waits for a key, a lease, the followers' time and a transaction's votes all counted as `queue`.
- A stage says where a request was, and not why. A sync that takes 40 ms may have waited for the disk, or for a core.
- 200 Redis clients that set the same three keys waited 1.8 s each, and the metrics showed under 0.1 s. The wait was in the gateway's own client.

## Timing every request

| Option | Verdict |
|---|---|
| Keep the sample, and raise it at low rates | Not built. It misses the slowest request of a short stall, and an unsampled request still needs a branch at each hook |
| A trace object beside the reply | Not built. It is one more allocation, and an array of stages a second |
| **The trace is the reply** | Chosen. A request had two lambdas for its answer. It now has one object, which is its reply, its trace and the task that sends the answer |

The 15 stages are half floats of milliseconds in four `long` fields, which gives three digits up to 65 s. Code names the stage that begins, and not
the one that ends, so a write can go back to `key` or `queue`. `WriteTrace`, `ReadTimer` and the server's third timer of reads are gone. The metrics and
the governor still take one request in 16, now from the same trace.

The cost, in a loop on one core with the node's JVM flags:

| | Clock readings, at 27 ns | Trace and record together | Allocated |
|---|--:|--:|---|
| A get | 6 | 280 ns | The trace's fields, which take 88 bytes as an object of their own |
| A write | 9 | 410 ns | The same |

That is 0.4% of the 87 µs of a cold operation, and 2% of the 15 µs at the peak. It was not measured end to end, where it is below the noise between
runs. A write also reads cluster time once, for its `arrival`. A prepare that stays on its coordinator's node is the one request that gains an object. There is
no lock, system call, timer or thread change.

The watch's thread took 12 ms a second on a loaded node with 140 threads, before it learnt to skip idle readers. It is not the pulse, which runs in the
simulator too, and must have no other work.

## Keeping them

A threshold for "slow" fails both ways. A fixed one records nothing on a fast cluster and everything in an incident. Each second's own p99
dilutes an incident: in five minutes with ten bad seconds, the 290 good seconds' tails outweigh it. So each node counts all requests in grades of
latency that double, and keeps a uniform sample of eight from each grade, thread and second. The slowest 1% are chosen when someone asks, from all nodes'
counts for that period. That takes two rounds of calls. A kept request allocates, which a few dozen of each grade do in a second.

## From stages to causes

Every 25 ms a thread reads how long the eight busiest serving threads have waited for a core (`schedstat`), how late it woke itself, the collector's pauses,
and whether the heap is full. ZGC has no counter for its allocation stalls. A flight recording has them, but was not tried, since a heap that is 97% full was
enough to name the collector.

**The first rule was wrong.** It took the share of the time in which the serving threads had no core off every stage. On crowded cores that share is
near 1, so it swallowed every other cause. With three nodes and the load on three cores:

| Planted | It said |
|---|---|
| 25 ms on each sync | `core` 83%, `log` 11% |
| A round trip of 60 ms | `core` 88%, `peer` 11% |
| 30 ms on each read | `core` 82%, `cold_read` 13% |

A request that sleeps on a disk does not care that the network loop has no core meanwhile. It needs one as the wait begins and ends. So such a stage now loses at most
two single waits for a core, and only a stage in a loop's queue loses the whole share. Linux gives the total wait and the number of turns, and the
longest wait is guessed as the total over the square root of that number.

A write whose range was parked for cold keys was first marked when the range parked. That missed the writes that committed meanwhile, and 40% of a
planted slow read showed as `store`. They are now charged when the keys have come.

## The backups' share

| Measure | Fails when |
|---|---|
| The slow requests that overlap a backup | A backup runs at all |
| Latency with the backup against without | Something else begins with it, or the backup never ends |
| The backups' share of the resource waited for | They only soak up idle cores, while requests wait for each other |

The share is the lower of the last two, which fail in different cases. The other rows were only reasoned. Three details came from thinking through planted cases:

- Nodes on one machine see each other's exports as strangers. So nodes report their boot id, cores and device, and the judge adds up those that match.
- A node that its own requests fill would blame a small backup for all, if requests did not count as users of the CPU. Counted in full, they
  would excuse a backup that takes half the machine. They count by their load on the cores.
- The backup moves most of a disk's bytes even when a slow sync has another cause. So its share of bytes is scaled by how busy the device was.

**The first measure of CPU excused a guilty backup.** Four unthrottled fulls on nodes of one core took the slowest 1% from 15 ms to 66, and got a share of 0.21. Their
threads run at nice 10, and had only 17% of the core. The jobs' loop took 9% more for them, and counted as upkeep. Requests and upkeep had the rest, as they did
when all was well. So the jobs' loop now counts with backups while they work, and what others usually take counts a quarter.

## Planted causes

`bench/why-slow` plants each cause in three nodes of three cores, under the payments mix, with their data in memory. Each is planted alone, and again together
with fulls at 10 MiB/s. These are from one run at 10,000 requests a second, before the last change above:

| Planted | Slowest 1%, ms | First cause | Backups' share beside a backup |
|---|--:|---|--:|
| Nothing | 6 | `peer` 48% | 0.04 |
| 25 ms on each sync | 84 | `log` 90% | 0.00 |
| One node 60 ms from the others | 134 | `peer` 95%, naming it | 0.00 |
| 40% of each core stolen | 49 | `core` 97%, other processes | 0.05 |
| One node stopped for 0.2 s in every 2 | 61 | `core` 86%, paused | 0.02 |
| 100 Redis clients on two keys | 332 | `key` 100%, naming them | 0.00 |
| 30 ms on each read | 1,242 | `cold_read` 55% | 0.00 |
| Heaps of 160 MiB, and scans | 1,647 | `collector` 70% | 0.04 |

The unthrottled backup failed that run, with a share of 0.22 where the script wants 0.4. By its threads' measured use, the changed rule should give about 0.55. That is
arithmetic: the script has not been run since the change.

## What it cannot see

- A read's wait in a socket before a starved loop reads it. Writes show that, since clients date them.
- A Java client's own line for a hot key. Telling the node would change the wire format.
- A backup that fills the network, or empties the page cache.
- The rule for disks is tested only with made-up figures.

## The exact rules in 0.8.0

The manual leaves these details out, since no user acts on them.

Time in which a node had no core or no heap counts as that, even if the request was waiting for a sync or a peer. A wait for a starved follower, or for a
transaction's other ranges, counts as what those waited for. If no cause explains what clients see, the time goes in the client: in its
window, its own line for a key, its callbacks or its collector.

`backup_share` is the part of the slowest requests' time that backups caused. That a backup was running counts for nothing. It is the lower of two figures:

1. **What backups took of the thing that was waited for.**

   | Wait | The backups' part of it |
   |---|---|
   | For a core | Their threads' share of the CPU that was used on those cores meanwhile. What others usually take counts a quarter. Requests' own CPU counts in proportion to how full they keep the cores |
   | For the collector | Their share of the node's work |
   | For a log or a cold read | Their share of that device's bytes, times the part of the time for which it was busy |
   | Any other | None |

2. **How much slower those requests were than usual.** The usual is the median of the node's last 300 seconds without backup work, among
   those with between half and twice the requests. If there are under five such seconds, only the first figure counts.

So a backup beside a hot key, a slow disk or a noisy neighbour gets a share near 0. Some harm is not seen, and shows under its own cause: uploads that
fill a network link, data that exports push out of the page cache, and load on a file system that has no single block device. While a
backup or schedule exists, the work of restores, imports and feeds on the same threads counts with it.
