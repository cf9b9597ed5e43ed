# The performance page before 0.8.0

It mixed several releases. It is kept as it was, since some of its figures have not been measured again.

Unless a section says otherwise, a cluster kept three copies and fsynced before it acknowledged, on one virtual machine with 32 AMD EPYC cores that ran nothing else.
Versions ran in turn, and a cell has the median of three runs, with the worst in brackets. A p99 is that of the worst five seconds, timed from when each
operation was due. MB/s are of keys and values, before compression and replication.

Figures are of 0.7.0 unless they name another version. "An earlier build" lies between 0.6.0 and 0.7.0. The journal has
[each run with its commit, and the targets](release-figures.md). [Scale](../docs/scale.md) has separate machines and sizing.

## The main job at real size

[`bench/backup-under-load --real-size`](../docs/workload.md#at-real-size) has three nodes, each with 21.6 GB of keys and values and 2 GiB for
all of its memory, the page cache included. They serve 57,600 operations a second of the payments mix, which is Larkspur Pay's
load for each node, while a full backup runs.

```console
$ sudo bench/backup-under-load --real-size --states loaded --key-choices uniform --seconds 40 --cores 0-3/4-7/8-11 --client-cores 12-17
```

| One run of each | 0.6.0 | 0.7.0 |
|---|--:|--:|
| **Write p99 with the backup, ms** | **10.2** | **27.8** |
| Write p99 alone, ms | 9.2 | 20.4 |
| Read p99 with the backup, ms | 3.8 | 12.4 |
| Longest stall with the backup, ms | 35 | 83 |
| Backup, MB/s a node | 43 | 42 |

**Version 0.7.0 kept the promise of 50 ms here, but was slower than 0.6.0.** No request failed, and no answer was wrong. The floor, a program that only
sends the same packets and makes the same fsyncs, had 1.7 ms.

With `--mixes ledger --keys 14000000 --seconds 20`, a fifth of the writes are transfers, and the data is only twice a node's memory. Write p99 was then 25.9 ms with the backup and 17.3 alone, in one run.

**On separate, shared virtual machines, version 0.5.0 missed the promise of 50 ms.** Its write p99 beside the backup was
[43 to 313 ms in 16 runs](measurements.md#real-size-on-separate-machines-as-published-for-050).

## A backup under load

```console
$ bench/backup-under-load --cores 16-18/19-21/22-24 --client-cores 25-28 --seconds 15 --export-rate 200MiB --json
```

This is the [benchmark](../docs/workload.md#the-benchmark) on data that fits in memory: 560 MB, three nodes of three cores, and 50,000
operations a second of gets and blind puts. Version 0.7.0 ran six times, three in turn with each of the others.

| | [The first version](baseline.md) | 0.6.0 | 0.7.0 |
|---|--:|--:|--:|
| Peak operations a second | 449,000 (384,000) | 599,000 (577,000) | 573,000 (545,000) |
| Write p99 alone, ms | 3.2 (4.9) | 4.1 (4.3) | 4.1 (7.9) |
| Write p99 with backups, ms | 9.8 (10.5) | 4.8 (5.3) | 5.3 (9.9) |
| Longest stall with backups, ms | 19 (58) | 13 (14) | 17 (18) |
| Backup, MB/s a node | 28 (28) | 43 (43) | 43 (42) |
| Restore, MB/s | 81 (78) | 257 (248) | 253 (229) |

Version 0.7.0 is no faster than 0.6.0 here. Most of its medians are a little worse, though the runs overlap.

## Crowded nodes

`bench/traffic crowded --windows 2 --backups /dev/shm` sends Larkspur's load to three nodes of three cores, with uniform keys and ten times as much data as their caches hold.

| | The floor | 0.6.0 | 0.7.0 |
|---|--:|--:|--:|
| CPU for an operation, over all nodes, µs | 43 (43) | 90 (92) | 98 (107) |
| Write p99 alone, ms | 4.9 (6.4) | 9.7 (20) | 11 (24) |
| Beside a full backup of 31 to 35 MB/s a node | | 10 (27) | 23 (141) |
| The same with a quarter of each core stolen | 27 (30) | 62 (86) | 102 (165) |
| While another range takes seven values of 4 MiB a second | | 66 (79) | 73 (120) |
| While another range is scanned at 130 to 220 MB/s | | 21 (35) | 29 (64) |

**Version 0.7.0 is slower than 0.6.0 here, and both miss the promise of 50 ms when cores are stolen.** Beside a backup these nodes are three quarters busy.
Give this load more than three cores a node.

## Recovery

`bench/backups restores --memory-limit 6G --cores 0-7/8-15/16-23` restores 5 GB into three new nodes of eight cores. They share a disk, which alone allows
1,800 to 2,200 MB/s. The backups lay in memory. The figures are of all three nodes together.

| | 0.6.0, MB/s | 0.7.0, MB/s | 0.6.0, CPU-seconds a GB | 0.7.0, CPU-seconds a GB |
|---|--:|--:|--:|--:|
| From a folder | 828 (822) | 1,030 (1,021) | 12.1 (12.9) | 7.6 (8.5) |
| With 24 incrementals, encrypted, from a bucket that takes 30 ms a request | Not run | 504 (485) | Not run | 12.2 (12.7) |
| Rebuilding one node after a restore | 492 (492) | 624 (615) | 5.9 (6.3) | 4.2 (4.4) |

Each stream keeps up to eight requests under way. A long chain loads in more streams with a larger heap. For 24 incrementals, a node has three with 4 GiB, as here, and all twelve with 20 GiB.
The [journal](restore-speed.md#where-they-went) says where a restore's time goes.

`bench/drill repair --nodes 7 --keys 18000000 --seconds 15 --heap 2g --memory 2GiB` destroys two of seven nodes that hold 5 GB, under Larkspur's load for each.
`range repair` brought back about 1.4 GB, and every key served 28.8 s (29.0) after the loss. No acknowledged write of the recording clients was missing.

`bench/drill switchover --keys 300000 --rate 3000` switches over ten times, with 700 ranges and 9,000 operations a second, on five crowded cores for each cluster. The first two pauses
took 1.6 and 2.3 s, and the others 0.4 to 1.4 s. Requests were refused only [while a cluster was short of CPU](warm-standby.md#ten-switches). [The journal](switchover.md#the-errors-at-70-ms) also has a run with 70 ms between the sites.

These figures are older:

| What | Version | Result |
|---|---|---|
| `bench/backups restores --steps beside`: a restore beside Larkspur's load, on nodes of four cores | An earlier build | 47 MB/s a node. Write p99 was 13 ms, against 4 before |
| `get --from`: one key from 95 backups in the slow bucket, on a busy machine | An earlier build | 1.8 to 2.2 s |
| [`bench/drill`](../docs/disaster-recovery.md#the-drill): twelve separate machines with 5 GB lose their power, in [one run](measurements.md#recovery-as-published-for-040-and-050) | 0.4.0 | 3.0 s of writes were lost. The standby served 1.3 s after `job promote`, and a new cluster 64 s after `init --restore` |

## Against other stores

```console
$ bench/compare --rows transfers --keys 300000 --warm-up 20 --seconds 5 --cores 0-3/4-7/8-11 --client-cores 12-19
```

Each store is three processes of four cores. PostgreSQL waits for one of its two standbys. The other stores ran once each, and the balances added up in every run.

| | etcd | Ignite | PostgreSQL | Stillframe |
|---|--:|--:|--:|--:|
| Transfers a second between any two accounts | 8,850 | 2,390 | 13,900 | 65,100 (62,200) |
| Their p99 at half of that store's own peak, ms | 108 | 23 | 2.4 | 21 (24) |
| Transfers a second that also credit one fee account | 440 | 500 | 1,030 | 41,100 (38,400) |
| Their p99 at half of that store's own peak, ms | 6.0 | 29 | 4.5 | 19 (23) |

[Transactions](../docs/transactions.md#speed) has hot accounts, and transfers beside backups.

The next table is of **version 0.5.0**. One run of each, in turn on one idle machine: `taskset -c 12-31 bench/compare --warm-up 20 --seconds 10`. Each store is three processes
of three cores, with three copies and fsync, 560 MB and 78% reads at a skew of 0.99.

| | etcd 3.4.23 | Ignite 2.18.0 | Valkey 9.1.0 | Stillframe |
|---|--:|--:|--:|--:|
| Peak operations a second | 26,500 | 32,400 | 624,000 | 921,000 |
| Increments a second on one key | 65,800 | 2,380 | 492,000 | 377,000 |
| Write p99 at half of its own peak, ms | 303 | 14 | 19 | 8.9 |
| The same beside backups | 281 | 7,470 | 99 | 13 |
| Unthrottled backup, MB/s | 159 | 595 | 168 | 425 |
| Restore, MB/s | 20 | 1,106 | 54 | 244 |

Stillframe's peak through the Redis protocol is 639,000. At 80% of its peak, its write p99 is 34 ms alone and 51 ms beside backups.

Another machine gave etcd 62,000 and Ignite 54,000. Valkey holds all data in memory and has no consensus. The journal has
[this run's other figures and limits](comparing-with-peers.md#the-run-for-050), and
[each store's settings](performance-of-0.3.0.md#how-the-other-stores-were-run).

## Figures of earlier builds

These were not measured again for the release.

### What the one order costs

A get of a key that is being written waits for that write. With a skew of 0.99, about 6% of gets do so at 20,000 operations a second, and a fifth at the
peak. With uniform keys almost none do.

`bench/traffic reads`, on three nodes of three cores with their data directories in memory. Each figure is the median of three or four runs, with the worst in brackets.
The versions ran in turn on a very busy machine; [the journal](one-order.md#what-it-costs) has every run.

| | 0.6.0 | An earlier build |
|---|--:|--:|
| Four multi-gets of ten keys to each put, skew 0.99 | 11,100 (10,300) | 21,600 (18,400); 70% in one round |
| The same with uniform keys | 11,200 (10,600) | 24,200 (24,100); over 99.9% in one round |
| A range loop's CPU for each put, µs | 6.3 (6.3) | 3.8 (4.0) |

### A node's peak of puts

`bench/traffic scale-up --node-cores 8 16 --warm-up 8 --seconds 8`: one node with one copy, and 256-byte values. The versions ran in turn, three times each,
on a 32-core virtual machine that ran nothing else. The rate fell during each run, so a longer one would be slower.

| Puts a second | 0.6.0 | An earlier build, with several [range loops](../docs/architecture.md#range-loops) |
|---|--:|--:|
| Eight cores | 237,000, 255,000, 249,000 | 457,000, 594,000, 597,000 |
| Sixteen cores | No whole run | 526,000, 619,000, 603,000 |

These runs are too short for compaction to count. [Other runs](several-loops.md#measurements) did not show that sixteen cores are faster than eight.

### What bulk data costs

Full backups of 840 MB to a folder, counted as `bench/backups costs` does but with the nodes' idling included. Three nodes of three cores ran on a quiet
machine, with nothing in the page cache. A sixth of the keys had been overwritten. Each figure is one run, of all three processes.

| | CPU-seconds a GB | Of which Java's compilers |
|---|--:|--:|
| Unthrottled, the first 4 to 5 GB after a start | 9.1, 10.0, 11.0 | 2.1 to 2.7 |
| The next 3.4 GB | 7.3, 7.6, 8.1 | 1.1 |
| Then one backup at 40 MiB/s a node | 12.9, 13.4, 14.1 | 3.0 to 3.2 |
