# The figures of release 0.7.0

Version 0.7.0 restores and rebuilds faster than 0.6.0, and repairs lost ranges within its target. **It serves no faster in memory, and on cold data it is slower.**
Most speed targets are missed.

Each section ran on a fresh virtual machine with 32 AMD EPYC cores that ran nothing else, on a host with other tenants. So only figures within a section compare.
Versions ran in turn, the older first except at real size, and lists are in the order of the runs. Before the runs in memory, at real size and on crowded nodes, 48 GiB of memory was touched, so that the first run would not pay for that.
[The manual](../docs/performance.md) has the commands. Fixes went on landing between the commits that are named here, of which 1c7f1b6d is the newest.

## Targets

| What | Target | Measured, median | |
|---|--:|--:|---|
| Restore, CPU-seconds a GB | 5 | 7.6 | Missed |
| Restore, MB/s a node of eight cores | 800, or 80% of the disk | 343, which is 55% | Missed |
| The same from a slow bucket, encrypted, with 24 incrementals | Within 20% | 51% slower | Missed |
| Rebuild, CPU-seconds a GB | 2 | 4.2 | Missed |
| Repair of seven nodes with 5 GB and two destroyed: every key serves | 30 s | 28.8 s | **Met**, in all three runs |
| Write p99 beside a full at real size, with uniform keys | 5 ms | 27.8 ms, in one run | Missed |
| Write p99 beside a full, with a quarter of each core stolen | 1.5 times the floor | 3.5 times, on three cores | Missed |
| CPU for an operation | 45 µs | 98 µs | Missed |
| Write p99 beside large values | 10 ms | 73 ms | Missed |
| Write p99 beside heavy scans | 10 ms | 29 ms | Missed |
| Transfers a second between uniform accounts | 100,000 | 65,100 | Missed |
| The same with one fee account | 80,000 | 41,100 | Missed |
| Transfers against the best of etcd, Ignite and PostgreSQL | Twice | 4.7 times, and 40 with a fee account | **Met**, against one run of each |

## Real size

A load takes six minutes, and there was time for only one run of each version, both under the newer script. The new version ran first, then the floor, then 0.6.0, and last the ledger mix.
Every operation was served, and no answer was wrong. The backups were cancelled after the measurement, so these runs check no restore.

| Times in ms | 0.6.0 | 1c7f1b6d | The same with the ledger mix, on 14 million keys |
|---|--:|--:|--:|
| Loading, s | 329 | 351 | 66 |
| Alone: median write | 3.9 | 5.7 | 4.6 |
| Write p99 of the median window, and of the worst | 8.2, 9.2 | 15.5, 20.4 | 17.0, 17.3 |
| Worst read p99 | 4.2 | 9.0 | 3.6 |
| Longest stall | 28 | 72 | 40 |
| With the backup: median write | 4.2 | 6.1 | 4.9 |
| Write p99 of the median window, and of the worst | 8.0, **10.2** | 13.5, **27.8** | 21.6, 25.9 |
| Worst read p99 | 3.8 | 12.4 | 6.7 |
| Longest stall | 35 | 83 | 69 |
| Backup, MB/s a node | 42.8 | 42.3 | 36.9 |

The floor's two windows had 1.7 and 1.4 ms (`bench/crowded --rows floor`, on the same cores). One pair cannot give the size of the loss. But the medians moved too, with a backup or without,
and the crowded nodes below point the same way. These runs did not trace the cause.

## In memory

Each commit ran its own `bench/backup-under-load`. No run had an error, and every restore matched by fingerprint and by the clients' record. The first two columns shared a machine, and so did the last two.

| | 0.6.0 (b9a467a3) | f770d060 | ebb9007 | 814c31b8 |
|---|--:|--:|--:|--:|
| Peak, thousands a second | 599, 577, 659 | 598, 545, 593 | 384, 462, 449 | 600, 545, 552 |
| Write p99 alone, ms | 3.6, 4.3, 4.1 | 3.9, 5.9, 7.9 | 4.9, 3.2, 3.2 | 4.4, 3.9, 3.9 |
| With backups | 4.7, 4.8, 5.3 | 9.9, 5.1, 5.9 | 8.3, 9.8, 10.5 | 5.1, 5.4, 5.2 |
| Read p99 alone, ms | 1.0, 1.1, 1.1 | 1.6, 2.5, 2.0 | | |
| With backups | 1.5, 1.6, 1.5 | 5.3, 2.2, 2.8 | | |
| Longest stall alone, ms | 13, 11, 15 | 10, 21, 52 | 13, 10, 10 | 9, 24, 11 |
| With backups | 12, 13, 14 | 17, 17, 14 | 16, 19, 58 | 17, 18, 15 |
| Backup, MB/s a node | 43.1, 43.3, 42.6 | 42.4, 42.7, 42.7 | 28.7, 28.3, 28.4 | 42.3, 42.9, 42.2 |
| Restore, MB/s | 257, 263, 248 | 238, 229, 255 | 81, 85, 78 | 251, 254, 254 |
| Seconds that the cores waited for the host | 0.4, 2.5, 1.7 | 12.7, 0.6, 0.7 | 0.4, 0.4, 0.5 | 1.0, 1.0, 0.9 |

Read p99 is worse than 0.6.0's in every run. The likely cause is that a get now [waits for a write of its key](one-order.md#what-it-costs), but that was not tested.

## Crowded nodes

Both versions ran under the newer `bench/crowded`, with two windows in each row. Every operation was served, and no answer was wrong. The cores waited at most a second for the host.

| | 0.6.0 | f770d060 | The floor |
|---|--:|--:|--:|
| CPU for an operation alone, µs | 89.6, 92.3, 83.4 | 106.9, 97.7, 93.1 | 41.4, 43.3, 42.7 |
| Of that, network loops | 29.0, 29.8, 26.9 | 34.6, 31.9, 30.3 | |
| Lookups | 24.8, 25.3, 22.8 | 30.4, 27.0, 25.1 | |
| Range loops | 16.5, 16.9, 14.9 | 19.0, 18.2, 17.2 | |
| Store writer | 7.6, 7.7, 6.4 | 10.1, 8.9, 8.4 | |
| CPU beside a full | 108, 121, 103 | 118, 117, 116 | |
| Write p99 alone, ms | 9.7, 20.0, 8.6 | 24.3, 10.9, 10.6 | 6.4, 4.9, 4.8 |
| Beside a full | 10.3, 26.9, 10.2 | 141.3, 22.8, 21.4 | |
| That full, MB/s scanned by a node | 35.0, 35.4, 35.1 | 33.4, 35.1, 35.4 | |
| Write p99 beside a full, with 25% stolen | 85.5, 55.3, 61.7 | 164.9, 102.4, 63.7 | 27.1, 29.5, 25.6 |
| That full, MB/s scanned by a node | 33.1, 34.9, 35.1 | 30.6, 31.8, 34.7 | |
| Write p99 beside large values | 59.9, 66.0, 78.8 | 120.3, 72.7, 54.0 | |
| Beside scans | 35.3, 20.1, 21.4 | 63.7, 27.4, 29.1 | |
| Scans served a second, of 1,900 offered | 796, 751, 671 | 480, 742, 780 | |

Alone, every run of the new version took more CPU than every run of 0.6.0: 9% more at the median, spread over all serving threads.
[Less inlining](failures-at-peak.md#less-inlining) may explain a part. A build without it was not run on this machine.

## Recovery

Both versions ran under the newer `bench/restores`, each from backups of its own in `/dev/shm`. Every restore and rebuild ended with the source's fingerprint.

| | 0.6.0 | 41ecb03d |
|---|--:|--:|
| From a folder, MB/s | 856, 822, 828 | 1,030, 1,021, 1,035 |
| CPU-seconds a GB | 12.9, 12.1, 11.9 | 8.5, 7.6, 7.4 |
| Of that, the C2 compiler | 3.2, 2.9, 2.7 | 1.5, 1.4, 1.4 |
| From the slow bucket, MB/s | | 485, 504, 515 |
| CPU-seconds a GB | | 12.7, 12.0, 12.2 |
| Rebuild, MB/s | 492, 567, 492 | 615, 627, 624 |
| CPU-seconds a GB | 5.9, 5.7, 6.3 | 4.4, 4.2, 4.0 |
| What the disk allows, MB/s | | 2,209, 1,875, 1,785 |

| `bench/drill repair` | 41ecb03d |
|---|--:|
| From the loss until the repair ended and every key served, s | 29.0, 28.8, 26.1 |
| Spans repaired | 29, 31, 28 |
| Their MB | 1,360, 1,446, 1,302 |
| Acknowledged writes in the record | 94,140, 88,747, 77,554 |
| Lost writes, and failed writes in healthy ranges | None |
| Transactions that the report named | 2, 0, 0 |
| Seconds that the cores waited for the host, with the restores | 231, 13, 233 |

A trial with 28 MB on a few cores of a busy machine took 35.5 s, so the target has little slack.

**Ignite has no figure at 5 GB.** `bench/compare --systems ignite --rows restore --keys 18000000` had not finished loading after seven minutes, beside two other loads, and was stopped.
Its 1,106 MB/s [at 560 MB](comparing-with-peers.md#the-run-for-050) is still above ours at 5 GB.

## Transfers

| | 814c31b8 | PostgreSQL | etcd | Ignite |
|---|--:|--:|--:|--:|
| Between any accounts, a second | 62,150, 65,050, 65,762 | 13,918 | 8,847 | 2,386 |
| p99 at half of that, ms | 17.4, 21.2, 23.7 | 2.4 | 108 | 23.2 |
| With one fee account, a second | 38,442, 43,186, 41,084 | 1,031 | 440 | 500 |
| p99 at half of that, ms | 16.5, 18.8, 23.4 | 4.5 | 6.0 | 29.3 |

Each figure is of only five seconds, with no backup. No run had an error, and every audit added up.

## Not measured for the release

Time ran out before `bench/operations`, `bench/merged-fulls`, `bench/bulk-costs`, `bench/scale-up`, `bench/failures-at-peak`, transfers beside a backup,
the ledger mix and the other states at real size, and the rows of `bench/compare` other than transfers.
