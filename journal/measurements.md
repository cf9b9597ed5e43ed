# The runs behind the published figures

[docs/performance.md](../docs/performance.md) has the commands and the hardware. Lists are in the order of the runs.

## Commit 5672f5b

| `bench/backup-under-load`, `export.rate` 200MiB | `baseline` | 5672f5b |
|---|---|---|
| Peak, thousands of operations/s | 233, 404, 366 | 522, 784, 779 |
| Worst-window write p99, no backup, ms | 6.18, 5.34, 4.35 | 4.02, 3.39, 4.06 |
| The same with backups | 16.64, 10.56, 16.26 | 5.02, 4.99, 5.54 |
| Longest stall, no backup, ms | 20.2, 18.4, 11.6 | 10.4, 9.2, 15.6 |
| The same with backups | 72.7, 74.2, 33.3 | 11.0, 13.6, 21.0 |
| Backup, MB/s saved by a node | 29.5, 29.2, 29.3 | 41.9, 36.5, 36.3 |
| Backup, MB/s scanned by a node | 37.6, 39.4, 38.7 | 61.2, 61.7, 63.1 |
| Restore, MB/s | 60, 73, 77 | 207, 241, 237 |

In the first pair of runs the VM's CPUs waited 60 and 27 s for the host's, against at most 5 s later. The second of those
figures includes the first run of `bench/compare`. The runs were kept.

| `bench/compare` | 5672f5b | 9172e9d, median (worst) |
|---|---|---|
| Peak, thousands of operations/s | 1,073, 1,106, 1,058 | 1,016 (972) |
| Through the Redis protocol | 671, 747, 670 | 293 (288) |
| Increments | 495, 483, 500 | 447 (405) |
| Half of peak: write p99, ms | 25.3, 10.3, 9.4 | 16 (18) |
| The same with backups | 22.3, 19.5, 50.9 | 200 (257) |
| Those backups, MB/s a node | 30.8, 30.1, 30.3 | 13.8 (13.7) |
| 80% of peak: write p99, ms | 139, 24, 40 | |
| The same with backups | 179, 114, 90 | 105 (136) |
| Those backups, MB/s a node | 27.6, 28.3, 29.4 | 13.1 (12.8) |
| Unthrottled backup, MB/s | 321, 308, 290 | 407 (338) |
| Restore, MB/s | 273, 222, 211 | 102 (92) |
| 2.8 GB: peak over 5 s, thousands | 693, 882, 877 | |
| 2.8 GB: unthrottled backup, MB/s | 998, 1,043, 1,081 | |
| 2.8 GB: restore, MB/s | 455, 452, 576 | |

The two columns differ in method as well as in code: 9172e9d had `--seconds 10`, `export.rate` 48MiB and shallower Redis
pipelines. Two figures got worse. At 80% of peak the runs overlap, and the backups now save twice as much. The unthrottled
backup follows about 37 million writes (calculated from the rates) in place of 20 million. That is the likely cause, since
[equal runs](backup-speed.md#unthrottled) gave 399 and 413 MB/s, but it was not tested at this commit.

## Commit e16f26d

`bench/backup-under-load` with `export.rate` 48MiB, against [the baseline's first runs](baseline.md#its-figures).

| | Median | Worst run | Ratio to `baseline` | |
|---|--:|--:|--:|---|
| Peak operations/s | 669,000 | 505,000 | 1.80 | Better |
| Operations/s served, no backup | 50,001 | 49,999 | 1.00 | All that was offered |
| The same with backups | 50,009 | 50,001 | 1.00 | All that was offered |
| Worst-window write p99, no backup, ms | 4.5 | 5.3 | 0.87 | Runs overlap |
| The same with backups | 6.0 | 6.8 | 0.64 | Better |
| Longest stall, no backup, ms | 13.1 | 14.4 | 0.85 | Runs overlap |
| The same with backups | 14.8 | 18.4 | 0.44 | Better |
| Backup, MB/s saved by a node | 21.1 | 20.8 | 0.95 | **Worse**, though runs overlap |
| Backup, MB/s scanned by a node | 34.4 | 33.7 | 1.17 | Better |
| Restore, MB/s | 103 | 96 | 1.26 | Better |

## Commit 1c7933f

One run of `bench/operations --keys 1000000 --warm-up 10 --seconds 2`, at a load average of 70 to 130. It cannot be compared
with a quiet machine's. Times are in ms.

| | Java, a second | p99 | Alone | Redis, a second | p99 | Alone |
|---|--:|--:|--:|--:|--:|--:|
| Get | 168,000 | 99 | 0.18 | 102,000 | 76 | 0.38 |
| Get of an absent key | 637,000 | 16 | 0.18 | 153,000 | 38 | 0.34 |
| Multi-get of 10 keys | 11,300 | 664 | 0.97 | 11,100 | 500 | 1.10 |
| Scan of 10 keys | 20,300 | 1163 | 2.83 | 16,600 | 451 | 3.38 |
| Get as of the past | 143,000 | 71 | 0.28 | 98,000 | 69 | 0.63 |
| Put | 58,700 | 117 | 1.96 | 50,700 | 116 | 3.04 |
| Get, then conditional put | 33,500 | 141 | 3.25 | 28,700 | 143 | 5.98 |
| Group write of two increments | 37,100 | 196 | 6.27 | 33,300 | 165 | 3.44 |
| Increment of one key | 108,000 | 51 | 3.29 | 104,000 | 43 | 1.33 |
| 78% reads, zipfian | 217,000 | 55 |  | 44,600 | 344 |  |
| 78% reads, uniform | 150,000 | 63 |  | 71,000 | 72 |  |
| 78% reads, hot keys in one range | 168,000 | 82 |  | 70,100 | 70 |  |
| 78% reads, rising keys | 186,000 | 39 |  | 88,100 | 57 |  |
| One client or socket | 144,000 | 41 |  | 33,800 | 185 |  |
| 100 sockets | 126,000 | 82 |  | 95,200 | 51 |  |
| 1,000 sockets | 88,800 | 74 |  | 58,100 | 97 |  |
| 10,000 sockets | 67,000 | 422 |  | 57,700 | 659 |  |
| Scan of 10 keys past 900 deleted | 4,100 | 37 | 4.35 | 3,790 | 39 | 4.67 |
| Get, 16 B | 451,000 | 27 |  | 186,000 | 46 |  |
| Put, 16 B | 64,400 | 178 |  | 44,000 | 195 |  |
| Get, 4 KiB | 132,000 | 90 |  | 94,800 | 98 |  |
| Put, 4 KiB | 23,500 | 1974 |  | 19,300 | 709 |  |
| Get, 64 KiB | 16,900 | 91 |  | 11,400 | 180 |  |
| Put, 64 KiB | 2,870 | 774 |  | 2,460 | 795 |  |
| Get, 1 MiB | 978 | 111 |  | 632 | 215 |  |
| Put, 1 MiB | 155 | 791 |  | 140 | 1278 |  |

| Command | Result |
|---|---|
| `get`, `put`, `del`, `status`, `scan --limit 10` | 0.45 to 0.56 s each, with Java's start |
| `backup verify` | 158 MB/s |
| `backup dump` | 91 MB/s |
| `fingerprint`, of a cluster and of a backup | 156 and 125 MB/s |
| `scan` of all keys, as text | 15 MB/s, at commit `9172e9d` on a busier machine |
| A split through the Java client, with 300 exports queued on a node and 100,000 operations/s offered | Median 28 ms, p99 85 ms; write p99 38 ms |
