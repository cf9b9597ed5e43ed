# The large runs

[Scale](../docs/scale.md) has the results. One request for 6 machines was refused, and a request for 93 more got 74. That
decided the layout: 17 nodes went onto machines meant for load generators, which left too few of those.

## Bottlenecks that were removed

| Bottleneck | How we knew | Change |
|---|---|---|
| A new cluster's ranges stayed on three nodes | One of 12 nodes led 1,674 of 2,800 ranges. With 60 nodes, the median node held none | [Spreading](spreading-ranges.md) waits for reports, and idle ranges do not rest |
| An overloaded node kept its leases | That node's two followers led none, after two minutes of load. The planner offered a copy first, and the budget for copies was spent | A hot node sheds leases first. Seen to work in the Larkspur run; it has no test of its own |
| Cold clients | 68,000 timeouts in an earlier run | [Widening rounds](leader-searches.md) |
| The placer walked the rest of the directory in every round | A profile: a stream asked a `TreeMap` view for its size | An iterator, and fewer rounds and listings at rest |

The last one showed no clear gain on a busy machine, where the busiest idle node used 7.6% of a core with its first half
in place. Nearly all the rest is the cost of waking threads, and ZGC's director. The goal was met on a quiet machine,
where the old build was not measured.

## Packets: a change that did not help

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
two rows were measured, because the large runs had used it. **It can be reverted.**

## Still open

- **Retries feed an overload.** A refused request is sent again within 100 ms, for 2 s, or until its timeout if it may
  have been applied. A node that falls behind then spends its time refusing. We saw it three times: loading with 32,768
  writes in flight from each generator gave 1.0 million keys a second, and 4,096 gave 1.8 to 2.3 million; the zone cut;
  and the 2-core nodes. That retries are the cause is inferred from packet and request counts. The design that should end
  it is a window for each connection in the client, halved on a refusal, so that the backlog waits there.
- **The latency promise.** Four cores left the nodes' own p99 at 38 ms without a backup. The next run should have 8 cores
  a node and twice the generators, and let the loaded data age before it shortens the retention. In a profile during the
  slow full, folding and RocksDB's flushes and compactions took 37% of a node, exports 15%, and the network, reads and
  the range loop 34%.
- **22 MB/s a node** in the full backup. We did not sample the nodes' progress, so cannot tell a slow tail from a slow
  store. One S3 machine took twice the mean share of the data.
- **The metadata leader during a backup of 1,000 nodes** used 0.69 and 0.87 cores, and some splits took seconds. It
  hears a report and makes a poll for each node every second, in JSON, on one thread. Progress could ride on the
  reports. Not profiled, and nor was the 12 s stall of that step.
- **Eight reads timed out** at the full rate with no fault, on "no leader that answers". Not explained.
- **Nine cold 2-core nodes** had not loaded 3 million keys after 90 s. The second try took 25 s. Not explained.
- **Reading a backup of 100,000 small ranges** from one machine takes minutes. Not profiled.

## Mistakes

We started traffic four times before every generator had finished loading, or after a load had timed out, and the
generators reported keys as missing. In Larkspur's first try, at the full rate on 14 generators, that was 60,271 reads.
The ten examples all lay in the unfinished part, and later runs and backups found all 714,285,715 keys. The three small
clusters gave no wrong answer when their runs were repeated after the load. Those tries are not in the results.

Larkspur's ranges were spread by hand, 280 first and the rest once those had settled, as the fix was not ready.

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
