# The figures of release 0.8.0

Version 0.8.0 kept the promise of 50 ms at real size in all three runs, but **0.6.0 was faster beside a full backup in every one.** Switchovers, bad nodes and online restores met most of their aims.
A switchover between sites 70 ms apart failed.

Each part ran on a fresh virtual machine with 32 AMD EPYC cores, 128 GiB and one ext4 disk, under Linux 6.18. It ran nothing else, but its host had other tenants. So only figures within a part compare.
Clusters kept three copies and fsynced. Lists are in the order of the runs, and no run is left out. "Stolen" is the share of all cores' time that the host withheld during a step, and "waited" the seconds that the host counted for that.

## The main number

0.6.0 (`b9a467a3`) and 0.8.0 (`0d95e844`) ran in turn, each on a fresh load, under the scripts of `0d95e844`. Each version sent its traffic with its own generator, since their protocols differ. The floor ran after each.

```sh
places="--cores 0-3/4-7/8-11 --client-cores 12-17"
bench/backup-under-load --real-size --states loaded --key-choices uniform --seconds 40 $places --variant "NAME PATH/bin/stillframe"
bench/traffic crowded --rows floor --windows 2 $places
```

| In run order; times in ms | 0.6.0 | 0.8.0 | 0.6.0 | 0.8.0 | 0.6.0 | 0.8.0 |
|---|--:|--:|--:|--:|--:|--:|
| **Write p99 of the worst window beside the first full** | **8.8** | **41.0** | **9.3** | **14.7** | **12.9** | **26.5** |
| A bare sync's p99 in that window | 2.8 | 8.8 | 2.9 | 2.8 | 2.9 | 3.1 |
| Median window beside the full | 7.9 | 17.5 | 8.3 | 11.7 | 9.5 | 13.4 |
| Best window | 7.2 | 10.8 | 7.4 | 10.2 | 8.3 | 11.2 |
| Worst window with no backup | 14.1 | 10.7 | 17.2 | 11.8 | 14.7 | 11.6 |
| Median write beside the full | 4.1 | 4.7 | 4.3 | 3.9 | 4.3 | 4.4 |
| The same with no backup | 3.8 | 3.6 | 4.1 | 3.7 | 4.3 | 3.7 |
| Worst read p99 beside the full | 3.8 | 14.1 | 3.8 | 6.9 | 5.9 | 8.4 |
| The same with no backup | 6.6 | 6.0 | 6.7 | 6.4 | 6.0 | 6.7 |
| Longest stall beside the full | 45 | 67 | 47 | 39 | 41 | 83 |
| The same with no backup | 119 | 41 | 77 | 29 | 47 | 38 |
| Backup, MB/s a node | 42.2 | 37.9 | 42.4 | 40.9 | 45.2 | 40.8 |
| Serving CPU beside the full, µs an operation | 88 | 125 | 88 | 127 | 89 | 126 |
| Of that, range loops | 15 | 38 | 15 | 37 | 16 | 37 |
| All CPU beside the full, µs | 115 | 153 | 117 | 158 | 123 | 158 |
| The load, s | 271 | 334 | 263 | 318 | 266 | 360 |
| The floor's worse window | 2.9 | 1.4 | 1.5 | 1.7 | 1.7 | 2.2 |
| Waited for the host in the whole run, s | 1.6 | 1.7 | 1.5 | 1.4 | 1.5 | 331 |

No request failed, and no answer was wrong. No window had over 0.1% stolen, so the last run's waiting fell outside them, probably in its load. The floor took 41 to 42 µs of CPU an operation.

**The median is 26.5 ms against 9.3, and the worst 41.0 against 12.9.** The host does not explain that. With no backup, 0.8.0 had the better worst window and the shorter stall in every pair.
It takes about 40% more CPU to serve, over half of that in range loops, which [no longer rest while cores are spare](tail-of-0.8.0.md). In its worst run a bare sync slowed along with the writes, which can be the nodes' own I/O or the host's disk. The cause was not traced.

Write p99 of each window of 0.8.0, in ms. The full was asked for at second 20. It still ran at second 60, when the traffic ended and it was cancelled, so these runs show no end of a backup and check no restore.

| Window begins at second | 0 | 5 | 10 | 15 | **20** | 25 | 30 | 35 | 40 | 45 | 50 | 55 |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| Run 1 | 9.9 | 10.7 | 10.0 | 10.1 | 10.8 | 12.9 | 13.1 | 17.4 | 17.7 | 20.2 | 41.0 | 22.3 |
| Run 2 | 10.0 | 10.5 | 9.1 | 11.8 | 11.9 | 13.1 | 11.6 | 14.7 | 11.8 | 10.5 | 10.2 | 10.6 |
| Run 3 | 10.1 | 11.6 | 11.0 | 9.6 | 14.0 | 19.3 | 26.5 | 12.9 | 13.8 | 12.2 | 11.2 | 12.9 |
| A bare sync's p99 in run 1 | 3.2 | 3.0 | 2.6 | 1.8 | 2.5 | 3.5 | 3.4 | 5.0 | 6.3 | 8.1 | 8.8 | 8.4 |

The same for 0.6.0:

| Window begins at second | 0 | 5 | 10 | 15 | **20** | 25 | 30 | 35 | 40 | 45 | 50 | 55 |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| Run 1 | 10.2 | 14.1 | 7.1 | 7.0 | 8.8 | 7.5 | 8.3 | 8.1 | 8.3 | 7.2 | 7.3 | 7.6 |
| Run 2 | 10.2 | 7.9 | 17.2 | 8.9 | 9.3 | 9.3 | 8.2 | 7.7 | 8.3 | 9.0 | 7.4 | 8.2 |
| Run 3 | 11.8 | 9.7 | 14.7 | 9.7 | 12.9 | 12.0 | 9.7 | 9.7 | 8.3 | 9.2 | 8.4 | 8.4 |

## Failures and recovery

Commit `b8f4959d`, on one machine. Commands have today's names.

### Switchovers

```sh
bench/drill switchover --cores 0-3/4-7/8-11/12-15/16-19/20-23 --client-cores 24-31 --heap 2g
```

Ten switches in each run, under 57,600 operations a second with transfers, on 700 ranges.

| | Run 1 | Run 2 | Run 3 |
|---|--:|--:|--:|
| Stolen, %; waited, s | 0.3; 20 | **6.1; 501** | 0.2; 11 |
| Pause of the first switch, s | 0.45 | 0.49 | 0.41 |
| Pauses of the other nine, s | 0.16 to 0.35 | 0.25 to 0.79 | 0.17 to 0.32 |
| The first command, which warms the standby up, s | 39 | 42 | 30 |
| The other commands, s | 3.6 to 4.3 | 4.0 to 10.5 | 3.6 to 4.3 |
| Slowest request, s | 1.25 | **7.93** | 1.00 |
| Failed calls in the measured windows, which hold all switches | 0 | 0 | 0 |
| Failed calls in the generator's warm-up | **87** | **497** | **1,587** |

All 30 pauses were under the aim of 1.5 s. No answer was wrong, the balances added up, and the last source equalled the clients' record.
A client waits longer than the pause that the command reports: about 1 s at the first switch, and 0.5 to 0.85 s at later ones. In run 2, requests took 2 to 8 s around the sixth and ninth switches. That is probably the host's doing, but stolen time was not recorded by window.

**The drill exited with 1 in all three runs.** The calls that failed were `OVERLOADED`, nearly all examples saying "transactions on its keys are being made faster than they end". No window has any, so they fell in the warm-up, when the full rate meets nodes that have only been loaded.

**With `--site-ms 70 --connections 32`, the one run failed** (0.4% stolen). While the first switch warmed the standby up, the source served 34,000 to 60,000 a second with a write p99 of 9 to 22 s, and some calls failed in each window.
The command then ended with "the standby: cannot reach ...: it does not answer (while relaying the source's changes). This command has switched nothing over".
The cause was not traced. In this mode all packets pass the harness's router, which shares the clients' cores, so the product and the harness are both suspects.

### One bad node

```sh
bench/failures bad-node --fault killed frozen cut lossy late flapping unreachable far
```

Three nodes of three cores in zones 1.5 ms apart, 700 ranges, and 15,000 operations a second with transfers, beside continuous backup and fulls. There was time for **two runs** (0.4 and 0.5% stolen; waited 56 and 79 s).
No call failed, and no answer was wrong. Write p99 was 16 to 26 ms before a fault, and 15 to 24 from five seconds into it.

| Fault | Slowest read, ms | Slowest write, ms | Write p99 under 50 ms after, s | Leases back after healing, s | Worst second's write p99 after healing, ms | Aim |
|---|--:|--:|--:|--:|--:|---|
| Killed | 319, 375 | 334, 483 | 1.2, 3.6 | 35, 39 | 33, **330** | 300 ms for reads: **missed**. 500 for writes: met |
| Frozen | 545, 573 | 557, 598 | 1.4, 0.9 | 35, 33 | 28, 66 | 700 ms: met |
| Cut off | 522, 553 | 528, 569 | 0.8, 1.4 | 32, 33 | 53, 30 | 700 ms: met |
| Loses 5% | 643, 222 | 696, 403 | 3.0, 3.4 | 53, 54 | 19, 20 | 5 s: met |
| 100 ms late | 422, 494 | 1,933, 2,056 | 3.0, 3.2 | 33, 33 | 34, 47 | 5 s: met |
| Flapping | 598, 545 | 647, 565 | 0.8, 1.1 | 41, 41 | 58, 20 | 5 s: met |
| Clients cannot reach it | 1,901, 1,917 | 1,901, 1,917 | 2.7, 2.7 | 35, 35 | 25, 20 | 5 s: met |
| Its zone is 70 ms away | 317, 309 | 1,630, 1,860 | 3.2, 3.4 | 34, 34 | 60, 58 | |

The times to 50 ms count whole windows of a second. Followers revoked their promises 159 to 176 ms after a kill, and 404 to 452 ms after a freeze or a cut. The metadata leader was not killed on purpose.

### An online restore

```sh
bench/drill online --keys 18000000 --uri /dev/shm/chain --heap 4g --memory 3GiB --cores 0-7/8-15/16-23 --client-cores 24-31 --repeats 3
```

5 GB in an encrypted full and 24 incrementals, from a bucket that takes 30 ms, beside ten random reads a second. Offline and online ran in turn (0.5% stolen; waited 26 s). Every restore had the collection's fingerprint.

| In seconds | Offline | Online | Aim |
|---|--:|--:|---|
| First read, from the command's start | 10.25, 8.38, 9.80 | 4.19, 4.02, 4.24 | 10: met |
| First write | | 4.57, 4.42, 4.51 | |
| Read of a closed key: median of 30 to 35 | | 0.18, 0.16, 0.16 | |
| The slowest | | 0.59, 0.60, 0.50 | 1: met |
| The job | 8.24, 6.77, 7.82 | 8.45, 8.43, 8.40 | Within 15%: met by the medians (8%), and missed in one pair of three (3, 25 and 7%) |

At this size an offline restore also answers in about ten seconds. Larger ones were not timed.

### Restores and exports

```sh
bench/backups restores --source /dev/shm/source --memory-limit 6G --cores 0-7/8-15/16-23 --client-cores 24-31 --steps folder,bucket --repeats 3
```

5 GB, and three nodes of eight cores together. Every restore and export had the source's fingerprint. The last four rows are **one run** of `--steps export`, later on the same machine.

| | MB/s | CPU-seconds a GB | Stolen, % |
|---|--:|--:|--:|
| Restore from a folder | 909, 803, 832 | 8.0, 9.3, 9.0 | 0.5 |
| From the slow bucket, encrypted, with 24 incrementals | 588, 563, 714 | 12.9, 13.9, 10.2 | 0.5 |
| From a folder again | 998 | 7.2 | 0 |
| The first unthrottled full | 646 | 6.4 | 0 |
| The second | 1,010 | 4.5 | 0 |
| A full at 40 MiB/s a node | 118 | 7.0 | 0 |

[0.7.0](release-figures.md#recovery) had 1,030 MB/s from a folder and 504 from the bucket, on another machine. The two versions did not run in turn, so neither difference is shown to be the product's.

## Against other stores

Commit `b8f4959d`, with etcd from Debian, Ignite from Maven Central, and Valkey 9.1 and PostgreSQL 18 from conda-forge. Each store is three processes of four cores.

```sh
compare() { bench/compare --warm-up 12 --seconds 5 --cores 0-3/4-7/8-11 --client-cores 12-19 "$@"; }
compare --rows peak,latency,backup,restore --systems NAME
compare --rows transfers --keys 300000 --systems NAME
```

The stores ran in turn. Time ran out in the third round, before etcd and the transfers. Ignite's first run had not finished starting and loading after 260 s, and was stopped. So **most cells have two runs.**
Each figure is of five seconds, and each p99 of one window. The warm-up was short, which costs Stillframe and Ignite most. Under 0.3% was stolen in each step, and no answer was wrong.

| 560 MB, 78% reads, skew 0.99 | Stillframe | Valkey | etcd | Ignite |
|---|--:|--:|--:|--:|
| Peak, thousands a second | 747, 754, 796 | 639, 652, 640 | 31.2, 30.5 | 37.6, 35.9 |
| With so many in flight, in units of 1,024 | 16, 16, 16 | 16, 32, 128 | 8, 8 | 4, 8 |
| Write p99 at half of its own peak, ms | 13, 19, 26 | 36, 24, 63 | 132, 181 | 7.8, 141 |
| The same beside backups | 27, **71, 89** | 34, 27, 27 | 266, 279 | 3,949, 4,555 |
| Thousands served a second meanwhile | 374, 377, 398 | 320, 326, 320 | 15.6, 15.3 | 13.8, 16.2 |
| Those backups, MB/s a node | 35.0, 32.2, 31.2 | 35.0, 35.0, 35.0 | 32.4, 33.0 | 24.9, 24.1 |
| Unthrottled backup, MB/s | 473, 367, 357 | 154, 177, 173 | 156, 160 | 323, 357 |
| The same without the command's start | 794, 599, 563 | | | |
| Restore, MB/s | 241, 239, 213 | 53, 51, 53 | 21, 19 | 1,092, 1,295 |
| Errors | 0 | 0 | 176, 0 | 0 |

| Transfers | Stillframe | PostgreSQL | etcd | Ignite |
|---|--:|--:|--:|--:|
| Between any accounts, a second | 45,908, 54,676 | 9,426, 13,956 | 8,275, 8,011 | 2,389, 738 |
| In flight | 2,048, 4,096 | 64, 64 | 1,024, 2,048 | 256, 2,048 |
| p99 at half of that, ms | 77, 20 | 3.3, 8.1 | 70, 121 | 11, 16 |
| With one fee account, a second | 23,051, 35,909 | 974, 1,063 | 498, 513 | 497, 489 |
| In flight | 8,192, 4,096 | 8, 8 | 4, 4 | 8, 8 |
| p99 at half of that, ms | 16, 19 | 7.0, 4.6 | 8.4, 7.9 | 21, 18 |
| Errors | 0 | 0 | 0, 253 | 0 |

- **Beside backups, Valkey's write p99 was better than ours in two runs of three,** at 80 to 87% of our rate, and ours was over 50 ms. The window is that of the first backup after a start. Ignite restores five times as fast, and PostgreSQL's transfers have a far shorter tail at their lower rate.
- **Our figures are below those published before.** [0.5.0](comparing-with-peers.md#the-run-for-050) had a peak of 921,000 on three cores and 13 ms beside backups, and [0.7.0](release-figures.md#transfers) 65,100 and 41,100 transfers.
  Those had other machines and 20 s of warm-up, but the other stores' best figures are as they were then. So a real loss is possible. No earlier version ran here.
- Ignite's 738 is not its peak: the search for enough requests in flight went on to 2,048 while it warmed up. Take 2,389. Valkey's third search also ran to its end, with no gain in the result.
- The first of etcd's errors in each run was a refusal of too many requests. They do not count as operations.

## Not measured for the release

Time ran out before the small `bench/backup-under-load` beside the first version, 0.6.0 and 0.7.1, and before any run of 0.7.1. Nor were the ledger's mix and the other states run at real size.
