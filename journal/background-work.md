# Background work beside requests

## The problem

At 80% of peak, the worst-window write p99 was 40 ms alone and 114 ms beside a backup. `bench/write-tail` shows each second's
p99 beside what the threads did. This is version 0.2.0 on an otherwise idle machine, one run, in percent of a core running and
waiting for one:

| Load | Network | Range loop | Upkeep | Store writer | Readers | Exports | Write p99 of each second, ms |
|---|---|---|---|---|---|---|---|
| Peak, 1,089,000 a second | 68 / 24 | 51 / 36 | 46 / 14 | 33 / 18 | 30 / 53 | | 18 to 32 |
| 80% | 79 / 16 | 51 / 36 | 45 / 14 | 30 / 18 | 22 / 35 | | 13 to 82 |
| 80%, with backups | 70 / 23 | 45 / 43 | 38 / 26 | 30 / 23 | 17 / 29 | 27 / 76 | 25 to 138 |
| Half | 80 / 12 | 58 / 21 | 27 / 7 | 25 / 12 | 9 / 11 | | 5 to 16 |

- **The one network thread is never idle**, and loses its core to work at nice 10. We take it that the kernel sees a core with
  such work as busy, and wakes the thread elsewhere.
- **Beside a backup at 80%, the three cores are simply full.** Nothing but less work helps there.
- **The worst seconds are mostly the first two of a node's first backup.** The JVM's log shows the writer's and readers' compiled
  code being thrown away, at branches that they had never taken, just as the compiler gets the exports' code too.
- **At lower loads the tail is the disk.** On the shared machine, a throwaway patch timed every queue and fsync. Eight windows of a
  tenth of a second, out of 20 s, had a wait of 8 ms or more. In six, all three nodes' fsyncs took 8 to 17 ms together. The
  other two fell in a collector's cycle. Other programs used that disk too.
- **The collector's pauses are not the cause**, and the logs that we read had no allocation stall.

## What changed

| Change | Evidence |
|---|---|
| Background threads work in slices of 0.5 ms, and sleep while a network loop has not had its turn (53d3114) | See below |
| One reader takes all the cache misses of a loop's turn (53d3114) | At 80%, readers fell from 22% of a core to between 16 and 22%, and at the peak they wait half as long |
| Without scans, merges join up to 32 runs, not 8 (7222afd) | **No clear gain.** Over 100 s on the shared machine, upkeep took 21% of a core against 22%, in a run whose other threads were 2 to 13% slower |
| The log's files are filled in writes of 32 KiB, not 1 MiB (1549948) | In a small test, a write and its fsync took 90 and 106 µs of CPU against 142 and 260. Linux had cached the files in 1 MiB folios, and went over a whole one each time |

With the first two, and exports patched to give way, two quiet runs peaked at 1,156,000 and 986,000 a second, against 1,089,000
and 1,007,000 before. **Their tail was no better:** the worst second at 80% was 144 and 74 ms beside a backup, against 138 and
78. At the peak the network thread now waited 17 and 22%, not 24%, but upkeep made up for lost time at the lower loads.

Once exports were cheaper too (24953da), one run of `bench/compare` gave 34 ms alone and 41 ms beside backups at 80%. At half of
the peak it gave 21 and 18 ms. The changes were not measured apart.

## Options that lost

Each is one quiet run, unless it has two figures. The first three rows are without the changes above.

| Option | Peak, thousands | Worst second at 80%: alone, with backups | At half: alone, with backups |
|---|--:|---|---|
| G1, with huge pages and compact headers | 1,046 | 54, 91 | 11, 31 |
| Parallel, with the same | 1,168 | 18, 110 | 19, 46 |
| Two network threads | 965 | 57, 106 | 12, 96 |
| No speculation in compiled code (`PerMethodTrapLimit=0`) | 1,037 and 1,030 | 33, 56 and 51, 73 | 12, 20 and 22, 18 |
| The compiler at nice 10 | 1,244 | 21, 92 | 11, 20 |

Without speculation the first backup hurt less, but the writer took a sixth more CPU at a lower rate. A nice compiler may help, but
one run cannot tell, and it would prolong every cold start on a busy machine. `SCHED_IDLE` [had lost before](write-tail.md).

## Still missed: 10 ms at half of the peak

A five-second p99 is set by its worst 50 ms. One collector's cycle takes 40 ms or more of a core, a memory table is written out about
every two seconds, and an fsync that stalls does so for all three replicas, which share a disk here. Reaching the goal needs a disk for
each node or its log, a rehearsed backup as the node starts, and [one thread for each core](write-tail.md#the-goal-is-still-missed).

The three slow windows of the 30-minute run were not found again. 162 s of its workload, with a retention of 60 s, folds and
two backups, had no second above 19 ms, and no wait of 25 ms in any timed queue or fsync. That run had shared its disk with fault tests.

## Threads and priorities in 0.8.0

| Thread | Does | Waits for the disk |
|---|---|---|
| Network loops | Parse requests, encode entries and answers, answer cached reads | No |
| Redis loops | Parse commands, keep each connection's order, and send each to its range's leader; answer this node's cached reads | No |
| Range loops, 1 to 8 | All Raft groups, leases and heartbeats. The first also reads and writes the links to peers | No |
| Transactions' loop | Coordinates the writes across ranges whose anchors this node leads | No |
| Cargo loop | Reads the connections on which other nodes send parcels | No |
| Copies' loop | Reads and writes the links that carry copies of replicas | No |
| Log writer | Encodes all ranges' entries, writes them with one `fdatasync`, and notes the log's end with another | Yes |
| Store writers, one for each range loop | Each applies committed entries of many ranges in one batch | When flushes or compactions are far behind, and to read a range's shelved receipts |
| Lookup loops, up to 8 | Gets of one key that miss the cache, and the cold keys of conditional writes. Each has 32 reads in flight | For 0.4 ms at a time |
| Lookup threads, up to 64 | The gets that a lookup loop cannot make without waiting | Yes |
| Readers, 4 to 32 | Scans, multi-gets and reads of the past | Yes |
| Large-request workers | Decode, read and evaluate requests of over 4,096 keys, so that only their own range waits | Yes |
| Store flusher | Writes memtables out as runs | Yes |
| Store compactor | Joins runs and collects garbage | Yes |
| Pulse | Only sleeps, to see whether the machine withholds the processor | No |
| Control loop | Membership, placement, splits, route lookups and the governor. It never waits for the jobs' loop | No |
| Jobs' loop | Jobs and schedules, the node's export queue, protections and the GC threshold, the audit and the console | No |
| HTTP loop | The connections of metrics, health checks and the console | No |
| Export, restore, copy and audit workers | Read and compress pages, and confirm other nodes'; pack and store parcels and copies; hash replicas | Yes |
| Transfer threads, for each collection | Upload and download, so that a hung destination holds up no other | For the destination |

Background work gives way to requests on the CPU:

- Background threads have a lower priority (nice 10). While a network loop is behind, they sleep after each half millisecond of work.
- While a node has many clients and part of a core to spare, background threads and the JVM's compilers run only on idle cores.
- While it has many clients and no core to spare, the collector, flushes and RocksDB are at nice 10 too, except while they starve. The log writer is at nice -10.
  These changes need `LimitNICE=30`, as in the systemd unit, or `CAP_SYS_NICE`.
- The threads that serve requests ask Linux for short time slices. From Linux 6.12 on, they can therefore interrupt background work
  and the garbage collector as soon as they wake.

One governor sets the byte rates of exports, restores, copies, compactions and the audit. Each of these names the least rate that it needs, from its
deadline or its backlog. They share what is spare beyond that, as long as the p99 of reads and writes stays near its usual value.

While 64 or more connections send 7,500 to 60,000 requests a second and cores are short, loops *rest*: they look for work only every 0.4 ms.
The network loops begin when under a quarter of the cores is idle, and the range loops when under an eighth is. Together that saves a fifth of the CPU, and costs a read 0.7 ms and a write 1.8 ms.

No range has a thread, timer or heartbeat of its own. An idle range is in no queue, and costs only memory.
