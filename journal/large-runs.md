# The large runs

[Scale](../docs/scale.md) has the results. Larkspur was run twice for 0.3.0, and the second of those runs cost 813 core-hours.

## The run of 0.5.0

Commit 897a62b8, on 60 virtual machines of 6 cores, with 48 generators of 3 cores and 14 SeaweedFS machines. Nodes had a heap of 6 GiB and
`--memory 8GiB`. Loading 200 GB took about 260 s. It cost about 250 core-hours with the 1,020 nodes below.

![Latency and throughput of 60 nodes](larkspur-payments.svg)

| Step | Write p99: median window, worst | Without a conditional's get | Read p99: median, worst |
|---|--:|--:|--:|
| A program that only sends and fsyncs, before | 145, 159 ms | | 87, 93 ms |
| No backup | 165, 173 | 146, 158 | 83, 89 |
| The first full: 28.8 MB/s a node, under a limit of 40 MiB/s | 177, 217 | 159, 199 | 94, 109 |
| A second, crawling while ranges change | 148, 166 | 129, 146 | 83, 93 |
| The same, sped up | 157, 174 | 138, 154 | 86, 98 |
| That program again | 118, 126 | | 90, 95 |

- **The run says little about latency.** That program had 20 to 22 ms on 60 machines on another day, and 11 to 23 on three machines on this one.
  We had not picked the machines, and they lost 0.35 cores each to their hosts, the worst 2.3. They were 59% busy, and a node's process used 2.0 cores.
- **The first full missed 31 MB/s a node.** We did not trace whether the slow machines or S3 held it back.
- **Slow nodes gave up leases.** Three held 117, which is half a share, and still had a write p99 of 107 to 255 ms.
- **A killed node** cost a longest stall of 1.8 s. Its return 15 s later did not show: 155 ms in the worst window.
- **A zone that froze for 10 s** gave three windows of 1.4, 7.1 and 8.7 s, a longest stall of 15 s, and 117,288 refusals from the nodes that
  were left ("cannot keep up"). Version 0.3.0 had 2.6 to 5.8 s and no refusal, with blind puts and a zone that was cut off. We guessed that
  the new leaders' caches were cold, which blind puts never meet. [A later trace](bugs/frozen-zone-stalls-and-refuses-at-healthy-nodes.md) points to the clients' probes.

### 1,020 nodes

Seventeen nodes ran on each of the same machines, with 100,000 ranges and 10 million keys. The machines' write p99 was 330 to 550 ms before any job.
To queue 300 exports on a node we started four throttled fulls. The metadata leader could not hand that much out: the median node had 38 queued, and
`status` showed 871 nodes as live. The command that changes ranges for 30 s took over three minutes, and made four splits (2.3 s in the median, 2.4 at worst), four merges and four
lease moves (6.6 s at worst). We cancelled three jobs and lifted the rate while it ran, so those figures are not all of a full queue. The backup then ended within 90 s. Read
back from S3 in 105 s, it had the cluster's fingerprint, with 10,229,663 keys. So a loop for jobs was not enough. [A later trace](bugs/several-backups-overload-the-metadata-leader.md) points to the leader's CPU, and not to its log.

We first ran `init` before a node had finished touching its heap, and lost two minutes of all these machines.

## The second run

| Bottleneck | How we knew | Change |
|---|---|---|
| Saturated generators | A machine's tunnel uses at most one core, and at 46,000 operations a second it used 0.85 to 0.97 | 56 generators at 20,500 each: 0.59 |
| Cold nodes stalled for a minute, with timeouts | First touching 512 MiB took 2.4 s, or 18 µs a page, as the host supplies each page. A growing heap paid that on the serving threads | Touch the heap and the machine's memory in advance. The worst window of a restart under load then had a p99 of 0.4 s. It probably explains the first run's slow start too |
| Full backups at 20 to 22 MB/s a node | Every node was equally slow, and one of 20 S3 machines held the whole bucket. SeaweedFS ignores the gateway's data centre until that has a volume | `bench/machine bucket`. Adding volumes in the middle of a backup raised it from about 23 to 38 MB/s a node. It probably explains the first run's rate too |
| A zone's loss caused a storm | See [overload](overload.md) | No error in three cuts at the full rate |
| A short retention rewrote all data | See [when to fold](when-to-fold.md) | |
| Packets queued on single links between peers | Below | `fd6f641` |

### Pacing frames by the round trip

Write p99 was three times read p99, and the nodes' own figures showed spikes of 100 to 390 ms that moved between nodes.
On one such node fsync took at most 8 ms, and the range loop and the writer were mostly idle. Sampling `ss` every 30 ms
found it: one link's round trip would climb from 25 to 280 ms, with 100 packets unacknowledged, while the same machine's
other links stayed quick. Each link to a peer carried about 750 frames a second each way, and one to a generator about 340
requests. We infer that the tunnel limits each link's packets. We did not look inside it.

| Option | Verdict |
|---|---|
| A fixed longer gap between flushes | Tried in the first run, below. It leaves replies alone, and slows quick networks too |
| Two-way links, so that replies carry TCP's acknowledgements | Reasoned only. Those were 2,000 of a node's 57,000 packets a second, and it changes the protocol |
| Nagle's algorithm on the links | Reasoned only. It stalls for 40 ms when it meets a delayed acknowledgement |
| Another congestion control than BBR | Not tried. BBR's smallest window showed in 1% of the samples, and not in the long stalls |
| **A gap for each peer, of a third of its heartbeats' round trip** | Built. It is off below 3 ms, so a quick network is not paced |

| 60 nodes at the full load | `f809ffc` | `24953da` with pacing |
|---|---|---|
| Frames sent by one of the slowest nodes (not the same one) | 4,300 a second | 1,640 |
| Write p50 | 23 ms | 27 ms |
| Write p99 of the median window: no backup, crawling full, full | 102, 108, 119 ms | 73 to 80, 85, 98 ms |
| Worst window of a full | 195 ms | 192 ms |
| The tunnel's busiest process, mean | 0.69 cores | 0.66 |

That is one run of each on the same machines, and other changes lie between the builds. The usual tail is a fifth to a
quarter shorter, the median 4 ms longer, and the worst window no better.

### Why 50 ms is still missed

One node sent and received 57,000 packets a second: 35,500 requests and answers, 10,200 acknowledgements of those, and
11,200 for Raft. With 10,000 connections each carries 115 operations a second, so clients' packets cannot be batched. Reads,
which take one round trip and no disk write, had a p99 of 40 ms. Twelve nodes at the same load each had 25 ms for reads and
40 to 45 for writes. With 60, some machine is always losing time to its host, and any one serves more than 1% of requests.

Pinning the nodes to three cores, or the generators to one, and lowering the generators' priority, changed nothing or
made it worse. What should reach the promise is a real network. Short of that: fewer, busier connections, and moving
leases off a node whose round trips are long. Neither was tried.

### Mistakes

- We meant to fingerprint the cluster at each backup's timestamp after the traffic had ended. A finished backup holds its
  history for one retention, which was 60 s, so those moments were gone. The faults had to be repeated. `slow` now raises the
  retention as it ends.
- Only a volume of 8 GiB can lose power on these machines. We moved seven nodes there, with their finished files left
  behind as links. One filled it while its store rewrote those files, which failed the repeat, so there was a third.
- The run with 1,020 nodes had ten minutes, on machines that were too small. Its `slow` step had not ended after three,
  and was cut off without its timings.

## Still open

- **Reads of one to two seconds while a zone is away,** for over 1% of them, in two cuts of three. Writes were quick
  meanwhile. One node's read threads used 0.96 cores. Cold caches on the new leaders are a guess.
- **1,020 nodes:** ten timeouts on "no leader that answers" without a fault, and stalls of 1 to 6 s in many windows
  while backups ran. A backup took 15 s to get its timestamp. `6d2ec5b` came after that run. The likely cause is a route
  to a range that had moved, which only [the busy metadata leader](wide-stalls.md#still-open-a-leader-that-cannot-keep-up) can correct.
- **Reading a backup from one machine** got about 45 MB/s through the tunnel, so 92 GB can be checked only by a restore. Many small ranges are [now read in parallel](reading-backups.md).
- **`FoldPolicy.indexBytes` and `Run.countWhile`** each took 7% of a profiled node at `f809ffc`.

## The first run

It had 4 cores a node, 17 nodes on shared machines, and too few generators. Its full backups and faults ran at 750,000
operations a second: write p99 254 ms at best, 22 MB/s a node, and 375,121 errors when a zone was cut off.

| Bottleneck | How we knew | Change |
|---|---|---|
| A new cluster's ranges stayed on three nodes | One of 12 nodes led 1,674 of 2,800 ranges. With 60 nodes, the median node held none | [Spreading](spreading-ranges.md) waits for reports, and idle ranges do not rest |
| An overloaded node kept its leases | That node's two followers led none, after two minutes of load. The planner offered a copy first, and the budget for copies was spent | A hot node sheds leases first. Seen to work in the Larkspur run; it has no test of its own |
| Cold clients | 68,000 timeouts in an earlier run | [Widening rounds](leader-searches.md) |
| The placer walked the rest of the directory in every round | A profile: a stream asked a `TreeMap` view for its size | An iterator, and fewer rounds and listings at rest |

The last one showed no clear gain on a busy machine, where the busiest idle node used 7.6% of a core with its first half
in place. Nearly all the rest is the cost of waking threads, and ZGC's director. The goal was met on a quiet machine,
where the old build was not measured.

### A fixed longer gap, which did not help

With 10,000 connections each carries about 115 operations a second, so nothing batches, and nothing short of a 10 ms
delay would make it. Raft's frames can be paced. `f830107` lengthens the gap between flushes from 0.5 ms to as much as
2 ms when a flush goes to many peers. We reckoned on a quarter fewer packets.

| Run | Without | With |
|---|---|---|
| 9 local nodes, 4,170 writes a second each, cores saturated: packets sent a node, cores | 8,100, 1.01 | 8,900, 1.00 |
| The same at 2,000 writes | 8,300, 0.90 | 9,300, 0.92 |
| 18 machines each, 19,200 operations a node: TCP packets, the tunnel's included; the node's cores | 163,000, 1.03 | 159,000, 1.03 |
| Their write p50, and p99 | 12.5 ms, 56 ms | 10.9 ms, 59 ms |

There is no gain beyond the noise. Probably a busy range loop already batches as much. The change landed before the last
two rows were measured, because the large runs had used it. `6bca254` reverted it.

### Mistakes

We started traffic four times before every generator had finished loading, and the generators reported keys as missing.
The examples all lay in the unfinished part, and later runs and backups found every key. Those tries are not in the results.

## Earlier runs

| Run | Result |
|---|---|
| 12 machines of 2 cores, `b94ca23`, 19,200 operations a second a node | About 7% served from 168 clients, which led to [pacing](leader-searches.md); nearly all from 8 clients |
| The same at 3,300 | Write p99 of 52 to 68 ms. The tunnel took about 0.9 of a core, and the node 0.5 |
| The same without traffic | Loaded 190,000 keys a second, and backed up 48 MB/s a node |
| 6 machines of 4 cores, 19,200 a node | Write p99 mostly 18 to 39 ms, on 2.2 to 2.7 cores |
| 60 starved processes on one machine, `87eae7e`, 14,000 ranges | Exact backups and restore. 67,988 timeouts, and the metadata group changed leader about 25 times |
| 1,000 simulated nodes, `87eae7e` | An exact backup while 50 died. The slowest write took 1.05 s, and 4.2 s with the metadata group down |
| 4,000 replicas a node, on a busy machine | Busiest idle node 6.2 to 8.9% of a core, stalls of 1.3 to 2.4 s, restarts of 4.6 to 10.5 s |

## All large runs side by side, up to 0.8.0

Each cluster below ran once, and gave no wrong answer. Traffic was the payments mix.

| Cluster | Version | Result |
|---|---|---|
| 60 virtual machines of 6 cores, 14,000 ranges, 100 GB, 1,150,000 operations a second | 0.7.0 | No failed request through a full backup and a frozen zone, in a run of two minutes |
| Its write p99 | 0.7.0 | **299 ms in the worst five seconds** of a full at 31 MB/s a node, and 295 ms with no backup, against a promise of 50. A program that only sends and fsyncs had 189 ms before and 299 ms after, so these machines cannot show whether the promise holds |
| Its longest stall when a zone freezes for 10 s | 0.7.0 | **3.8 s**, against a promise of 2. Write p99 reached 1.5 s. The metadata leader was in another zone |
| The same as traffic starts, with no fault | 0.7.0 | **4.2 s.** The cause is not known |
| A restore of 20 GB into 3, 6 and 12 such machines | 0.7.0 | 56, 34 and 19 s, each with the source's fingerprint. That is **122, 99 and 87 MB/s a node**, against a target of 800. The network is the likely limit |
| 60 such machines with 200 GB, and the same ranges and traffic | 0.5.0 | No failed request through two full backups and two incrementals |
| Its slowest split, with over 460 exports queued on each node | 0.5.0 | 0.14 s |
| Its longest stall when a node is killed | 0.5.0 | 1.8 s, and no failed request |
| The same when a zone freezes for 10 s | 0.5.0 | **15 s**, and 117,000 requests refused as overloaded. Version 0.7.0 has not run there with 200 GB |
| 1,020 nodes on those machines, 100,000 ranges, 100,000 operations a second | 0.5.0 | A backup of 2.8 GB was read back, and is exact |
| The same beside four throttled jobs | 0.5.0 | **The metadata leader fell behind.** Four splits took up to 2.4 s, commands up to minutes, and 149 nodes were for a time not shown as live. Two of 27 million requests timed out |
| [50,000 replicas a node](many-replicas.md#figures), on three nodes that share 12 cores, at 10,000 operations a second, twice | 0.8.0 | A zone's loss failed no request, and the slowest took 2.7 and **3.5 s**. Write p99 beside a full was **91** and 41 ms. Continuous backup lagged by about 2 to 5 s |
| 4,000 replicas a node (`bench/dense`) | 0.3.0 | Idle at 5% of a core, failover in 1.3 s, restart in 3.5 s |

All of those figures are of real nodes. The virtual machines share their hosts, their processors differ, and their network is a tunnel that takes over a core of each.
The journal has the machines and each step, for [0.7.0](separate-machines.md) and for [0.5.0](large-runs.md#the-run-of-050).
