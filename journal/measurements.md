# The runs behind the published figures

[docs/performance.md](../docs/performance.md) has the commands and the hardware. Lists are in the order of the runs.

## Version 0.3.0

`bench/compare --warm-up 20`. The first run at 6d2ec5b was the side-by-side one, and the other two had a second VM. Two more
side-by-side runs [did not end](comparing-with-peers.md#two-runs-that-did-not-end). The run at 24953da had no memory touched beforehand, and
preceded the head start for a backup's first seconds (126e6f0). It missed 31 MB/s at 80%, and no 20 s run followed.

| | 6d2ec5b, `--seconds 10` | 24953da, `--seconds 20` |
|---|---|---|
| Peak, thousands of operations/s | 1,014, 1,182, 1,179 | 992 |
| Through the Redis protocol | 570, 742, 697 | 587 |
| Increments | 504, 530, 521 | 491 |
| Half of peak: write p99, ms | 10.1, 8.7, 9.0 | 20.6 |
| The same with backups | 18.2, 11.4, 19.5 | 18.2 |
| Those backups, MB/s a node | 33.4, 33.7, 32.6 | 31.7 |
| 80% of peak: write p99, ms | 42.2, 20.7, 18.2 | 33.8 |
| The same with backups | 46.3, 37.4, 30.0 | 40.7 |
| Those backups, MB/s a node | 33.0, 33.8, 35.0 | 29.2 |
| Unthrottled backup, MB/s | 420, 421, 434 | 413 |
| Restore, MB/s | 266, 296, 314 | 208 |

- With 2.8 GB at 412bdfb, backups gave 1,280, 1,443 and 1,363 MB/s, and restores 590, 603 and 634.
- Alternating on one VM with `--warm-up 14 --seconds 8`, version 0.2.0 peaked at 750 and 885 thousand, and 7222afd at 1,018 and
  938. Through Redis they gave 591 and 606, against 645 and 622.
- Ignite on the second VM, with `--rows backup,restore`: a peak of 34,483, a backup at 617 MB/s and a restore at 1,209. A repeat
  was cut off as its restore began, when the time ran out.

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

The tables published for this commit follow. The other stores had been run separately, and ¹ and ² mark one and two runs.

| | Stillframe | etcd 3.4.23 | Ignite 2.18.0 | Valkey 9.1.0 |
|---|---|---|---|---|
| Peak operations/s | 1,073,000 (1,058,000) | 28,400 (21,400) | 35,300 (32,600) | 474,000 (445,000) |
| Through the Redis protocol | 671,000 (670,000) | | | |
| Increments/s on one key | 495,000 (483,000) | 61,100 and 52,100 ² | 2,470 ¹ | 301,000 (289,000) |
| At half of its own peak: write p99, ms | 10 (25) | 305 ¹ | 59 (105) | not measured |
| The same with backups | 22 (51) | 506 ¹ | 5,240 (5,640) | not measured |
| Operations/s served meanwhile | 537,000 (529,000) | 14,200 ¹ | 10,700 (10,500) | |
| Those backups, MB/s a node | 30.3 (30.1) | 33 ¹ | 34 (29) | |
| The same while a job runs | 33.3 (33.2) | | | |
| At 80% of peak: write p99, ms | 40 (139) | | | |
| The same with backups | 114 (179) | | | |
| Operations/s served meanwhile | 859,000 (847,000) | | | |
| Those backups, MB/s a node | 28.3 (27.6) | | | |
| The same while a job runs | 31.4 (30.5) | | | |
| Unthrottled backup, MB/s | 308 (290) | 142 ¹ | 614 (559) | 155 (151) |
| The same without starting the command | 391 (370) | | | |
| Restore until replicated and serving, MB/s | 222 (211) | not measured | 1,060 (1,020) | 46 (40) |

| | Java, a second | p99 | Alone | Redis, a second | p99 | Alone |
|---|--:|--:|--:|--:|--:|--:|
| Get | 1,440,000 | 4 | 0.12 | 709,000 | 9 | 0.26 |
| Get of an absent key | 1,710,000 | 3 | 0.12 | 841,000 | 11 | 0.29 |
| Multi-get of 10 keys | 75,800 | 52 | 0.36 | 43,500 | 130 | 0.57 |
| Scan of 10 keys | 65,500 | 82 | 1.34 | 37,500 | 211 | 1.59 |
| Scan of 10 keys past 900 deleted | 5,650 | 31 | 1.71 | 6,540 | 22 | 2.17 |
| Get as of the past | 1,180,000 | 4 | 0.14 | 641,000 | 16 | 0.22 |
| Put | 322,000 | 22 | 0.94 | 169,000 | 26 | 1.27 |
| Get, then conditional put | 167,000 | 36 | 1.18 | 103,000 | 43 | 1.53 |
| Group write of two increments | 127,000 | 28 | 0.88 | 126,000 | 35 | 1.12 |
| Increment of one key | 378,000 | 12 | 0.89 | 298,000 | 13 | 0.99 |
| 78% reads, zipfian | 794,000 | 34 |  | 603,000 | 80 |  |
| 78% reads, uniform | 724,000 | 31 |  | 561,000 | 79 |  |
| 78% reads, hot keys in one range | 810,000 | 27 |  | 566,000 | 94 |  |
| 78% reads, rising keys | 682,000 | 21 |  | 790,000 | 51 |  |
| One client or socket | 380,000 | 12 |  | 166,000 | 20 |  |
| 100 sockets | 635,000 | 17 |  | 328,000 | 19 |  |
| 1,000 sockets | 220,000 | 25 |  | 201,000 | 46 |  |
| 10,000 sockets | 164,000 | 272 |  | 186,000 | 212 |  |
| Get, 16 B | 1,550,000 | 9 |  | 673,000 | 30 |  |
| Put, 16 B | 241,000 | 60 |  | 172,000 | 60 |  |
| Get, 4 KiB | 392,000 | 41 |  | 458,000 | 31 |  |
| Put, 4 KiB | 74,500 | 232 |  | 52,000 | 175 |  |
| Get, 64 KiB | 34,200 | 40 |  | 27,400 | 52 |  |
| Put, 64 KiB | 4,610 | 414 |  | 3,580 | 266 |  |
| Get, 1 MiB | 1,570 | 50 |  | 1,000 | 90 |  |
| Put, 1 MiB | 248 | 506 |  | 232 | 487 |  |
| Cold get | 17,600 | 95 |  | 14,000 | 48 |  |
| Cold multi-get | 2,320 | 228 |  | 2,680 | 152 |  |
| Cold scan | 5,280 | 198 |  | 5,990 | 95 |  |
| Cold get, then conditional put | 4,710 | 242 |  | 4,180 | 144 |  |

| Command | Result |
|---|---|
| `get` and `put` (also of 1 MiB, as of the past, or conditional), `del`, `status`, `scan --limit 10` | 0.28 to 0.37 s each, with Java's start |
| `backup verify`, and `backup dump` | 284 and 137 MB/s |
| `fingerprint`, of a cluster and of a backup | 250 and 205 MB/s |
| `scan` of all keys, as text | 119 MB/s |
| A split through the Java client, with 300 exports queued on a node and 100,000 operations/s offered | Median 8 ms, p99 55 ms; write p99 9 ms |

| | Java client | Redis protocol |
|---|--:|--:|
| Slowest request as the node dies, ms | 1,147 | 1,204 |
| Slowest while its replicas are rebuilt, ms | 289 | 165 |
| The rebuild, s | 17 | 27 |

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

## Version 0.3.0 on a shared machine

A fourth run of `bench/compare --warm-up 20 --seconds 10` finished. It had 16 cores, and `bench/backup-under-load` used the other 16 and the
same disk during Stillframe's and etcd's parts.

```
                                      stillframe        etcd      ignite      valkey
Peak operations/s                        791,047      18,518      26,356     484,938
  through the Redis protocol             437,021
At half of peak: write p99, ms            14.271     626.687     252.927      43.519
  with backups                            17.791     929.791  10,944.511      73.215
  operations/s served meanwhile          395,545       9,270       8,200     242,603
  backup MB/s per node                      35.0        29.4        20.2        35.0
  the same while a job runs                 42.1
At 80% of peak: write p99, ms             28.031
  with backups                            38.399
  operations/s served                    632,877
  backup MB/s per node                      33.6
  the same while a job runs                 37.4
Increments/s on one key                  318,305      43,511       2,211     410,008
Unthrottled backup, MB/s                     529         163         466         105
  without starting the command               892
Restore, MB/s                                225          11         793          37
Errors                                         0     229,663           0           0
```

Those three runs of `bench/backup-under-load`, disturbed in turn by that comparison, had no error, and every restore matched:

| Peak | Write p99 alone, ms | With backups | Backup, MB/s a node | Restore, MB/s |
|--:|--:|--:|--:|--:|
| 473,192 | 10.9 | 7.8 | 43.9 | 211 |
| 554,168 | 22.9 | 222.2 | 51.3 | 280 |
| 673,470 | 7.8 | 6.3 | 43.9 | 244 |

## A backup under load, in version 0.2.0

Medians of three runs, with the worst in brackets.

| | `baseline` | `5672f5b` | Ratio | |
|---|--:|--:|--:|---|
| Peak operations/s | 366,000 (233,000) | 779,000 (522,000) | 2.13 | Better |
| Worst-window write p99, no backup, ms | 5.3 (6.2) | 4.0 (4.1) | 0.75 | Better |
| The same with backups | 16.3 (16.6) | 5.0 (5.5) | 0.31 | Better |
| Longest stall, no backup, ms | 18.4 (20.2) | 10.4 (15.6) | 0.56 | Runs overlap |
| The same with backups | 72.7 (74.2) | 13.6 (21.0) | 0.19 | Better |
| Backup, MB/s saved by a node | 29.3 (29.2) | 36.5 (36.3) | 1.25 | Better |
| Backup, MB/s scanned by a node | 38.7 (37.6) | 61.7 (61.2) | 1.59 | Better |
| Restore, MB/s | 73 (60) | 237 (207) | 3.25 | Better |

## A backup under load, in versions 0.5.0 and 0.6.0

Version 0.5.0 ("this version") against 0.3.0, with the script held to cores 0 to 11. Medians of three runs, with the worst in brackets.

| | 0.3.0 | This version |
|---|--:|--:|
| Peak operations a second | 698,000 (611,000) | 603,000 (560,000) |
| Write p99 alone, ms | 3.7 (4.3) | 4.9 (5.7) |
| Write p99 with backups, ms | 4.5 (4.7) | 4.7 (5.8) |
| Longest stall with backups, ms | 11 (11) | 16 (18) |
| Backup, MB/s a node | 43 (43) | 44 (43) |
| Restore, MB/s | 240 (212) | 244 (243) |
| Loading, keys a second | 224,000 (170,000) | 175,000 (170,000) |

The runs overlap in every row, but **this version's medians are worse** for the peak, the tails and loading.

Version 0.6.0 at `7ef79a0`, in turn with 0.5.0 at `6b5492b`, on an idle machine of 32 AMD EPYC cores. Later fixes are not in it. No run had
an error, and every restore matched. The data fits in memory, so the second reading of each backup's pages costs no disk here.

| Version | Peak | Write p99 alone, ms | With backups | Longest stall with backups, ms | Backup, MB/s a node | Restore, MB/s |
|---|--:|--:|--:|--:|--:|--:|
| 0.5.0 | 399,066 | 4.1 | 4.4 | 13 | 43.5 | 251 |
| 0.6.0 | 544,197 | 3.8 | 5.0 | 16 | 43.3 | 253 |
| 0.5.0 | 729,285 | 3.9 | 4.5 | 13 | 43.1 | 230 |
| 0.6.0 | 641,865 | 4.2 | 5.0 | 15 | 42.8 | 270 |
| 0.5.0 | 758,578 | 4.2 | 5.8 | 40 | 43.1 | 258 |
| 0.6.0 | 602,883 | 3.5 | 4.7 | 17 | 43.1 | 240 |

The same at `a7e0bb6`:

| Version | Peak | Write p99 alone, ms | With backups | Longest stall with backups, ms | Backup, MB/s a node | Restore, MB/s |
|---|--:|--:|--:|--:|--:|--:|
| 0.5.0 | 417,475 | 3.9 | 4.4 | 11 | 43.3 | 243 |
| 0.6.0 | 548,110 | 3.6 | 5.1 | 12 | 42.6 | 251 |
| 0.5.0 | 727,544 | 3.2 | 4.4 | 19 | 43.2 | 259 |
| 0.6.0 | 645,339 | 4.4 | 4.6 | 12 | 42.5 | 285 |
| 0.5.0 | 742,222 | 4.3 | 4.6 | 19 | 42.9 | 266 |
| 0.6.0 | 678,017 | 5.6 | 4.4 | 10 | 42.8 | 245 |

And at `125d548`. Every restore was slower than every one of 0.5.0, which was not traced. Here and at `a7e0bb6`, one run of 0.6.0 had a stall of 51 ms without a backup.

| Version | Peak | Write p99 alone, ms | With backups | Longest stall with backups, ms | Backup, MB/s a node | Restore, MB/s |
|---|--:|--:|--:|--:|--:|--:|
| 0.5.0 | 465,326 | 4.5 | 5.0 | 16 | 43.8 | 275 |
| 0.6.0 | 480,488 | 4.6 | 5.1 | 12 | 42.4 | 203 |
| 0.5.0 | 596,868 | 4.0 | 4.4 | 12 | 43.2 | 240 |
| 0.6.0 | 658,430 | 3.6 | 5.4 | 24 | 43.0 | 224 |
| 0.5.0 | 678,859 | 4.7 | 5.1 | 12 | 43.2 | 238 |
| 0.6.0 | 553,703 | 5.7 | 5.2 | 19 | 43.4 | 233 |

And at `0475de9`, on a machine of the same kind that gave both versions about half their earlier speed. Peak and write p99 with backups were worse
in every run of 0.6.0, which was not traced. The last column is 10 s of `workload run --mix multiget=80,put=20` on 200,000 keys in 48 ranges.

| Version | Peak | Write p99 alone, ms | With backups | Longest stall with backups, ms | Backup, MB/s a node | Restore, MB/s | Multi-gets and puts a second |
|---|--:|--:|--:|--:|--:|--:|--:|
| 0.5.0 | 396,682 | 3.3 | 11.7 | 27 | 43.9 | 120 | 26,987 |
| 0.6.0 | 195,982 | 17.4 | 31.9 | 69 | 41.4 | 127 | 20,487 |
| 0.5.0 | 234,224 | 13.2 | 19.1 | 40 | 37.1 | 87 | 13,796 |
| 0.6.0 | 193,193 | 94.2 | 34.0 | 79 | 36.0 | 87 | 10,147 |
| 0.5.0 | 229,434 | 21.1 | 24.2 | 87 | 37.7 | 90 | 19,092 |
| 0.6.0 | 202,548 | 12.5 | 29.2 | 77 | 36.8 | 91 | 10,948 |

## A backup under load, after making room

`bench/backup-under-load --cores 16-18/19-21/22-24 --client-cores 25-28 --seconds 15 --export-rate 200MiB`, on a 32-core virtual machine that ran nothing
else. Version 0.6.0 and 1f11e7ae ran in turn, 0.6.0 first. The second has the one order, tagged entries, the running hash, store format 6 and the smaller budgets, so
this says nothing of any of them by itself. No run had an error.

| | 0.6.0 | 1f11e7ae |
|---|--:|--:|
| Peak, thousands a second | 361, 634, 489 | 556, 548, 554 |
| Worst window's write p99 alone, ms | 4.0, 4.2, 4.3 | 6.9, 4.1, 4.1 |
| The same with backups | 5.3, 6.0, 5.4 | 6.3, 4.7, 5.3 |
| Longest stall with backups, ms | 18, 16, 16 | 13, 13, 22 |
| Restore, MB/s | 199, 212, 191 | 190, 170, 256 |
| Seconds that the cores waited for the host | 17, 13, 4 | 9, 1, 3 |

The median peak has not fallen, but it is no gain either: it lies inside 0.6.0's range, whose best run is 14% above any of the new ones, and whose runs had a busier host.

## Real size on separate machines, as published for 0.5.0

[`bench/backup-under-load --real-size`](../docs/workload.md#at-real-size): three nodes, each with 21.6 GB of keys and values and 2 GiB for
all of its memory, the page cache included. They serve 57,600 operations a second of the payments mix, which is Larkspur Pay's
load for each node, while a full backup runs at 33 to 38 MB/s a node. Times are in ms, and a cell has one run on each of two clusters.
No request failed, and no answer was wrong.

| State | Keys | Write p99 with the backup | The same, without the first generator | Read p99 with the backup | Write p99 alone |
|---|---|--:|--:|--:|--:|
| Loaded | Skew 0.9 | 148, 178 | 47, 93 | 140, 157 | 43, 46 |
| Loaded | Uniform | 172, 195 | 45, 72 | 162, 168 | 38, 87 |
| Rebuilt | Skew 0.9 | 131, 313 | 42, 55 | 116, 276 | 37, 142 |
| Rebuilt | Uniform | 127, 268 | 101, 42 | 121, 228 | 39, 95 |
| Aged | Skew 0.9 | 119, 248 | 56, 56 | 101, 228 | 48, 102 |
| Aged | Uniform | 77, 136 | 61, 50 | 60, 100 | 57, 138 |
| Restored | Skew 0.9 | 43, 156 | 43, 52 | 26, 126 | 36, 123 |
| Restored | Uniform | 138, 136 | 138, 51 | 106, 119 | 158, 118 |

**The promise of 50 ms is missed on these machines.** Version 0.3.0 does not carry this load there at all: about three quarters of
the requests went unserved, and write p99 was 72 s at a skew of 0.9.

- **The machines** are virtual: 6 cores for each node, three for generators and one for S3, with `--seconds 40 --age-seconds 90`. Their
  network is a tunnel that takes about a core of each. A program that only sends the same packets and makes the same fsyncs had a write
  p99 of 11 to 23 ms there before the runs, and 13 to 73 ms after them. A node's process used 2.1 to 3.1 cores.
- **A figure is the worst of three generators.** The first one's machine also runs the backup's commands, which in the first three states
  [disturbed its timings](real-size.md#the-runs-of-050). The other two send the same traffic to the same nodes.
- The backup runs through the measurement and is then cancelled. A separate, complete one is restored and checked.

## Recovery, as published for 0.4.0 and 0.5.0

[`bench/drill`](../docs/disaster-recovery.md#the-drill), one run of version 0.4.0: twelve separate machines with 5 GB and Larkspur's load for each node, continuous
backup to S3, and a standby of twelve more. The source lost its power during a full backup. The standby and a third cluster both
matched the clients' record.

| | |
|---|--:|
| Writes lost | 3.0 s |
| The standby's lag: median, worst | 4.9 s, 11 s |
| From `job promote` until it served | 1.3 s |
| From `init --restore` until a third cluster served | 64 s |
| Write p99 before the disaster | 189 ms |
| Write p99 on the standby, from 20 s after the whole load moved there | 3.3 s for ten seconds, with 0.07% of requests refused; then 73 to 283 ms |

Restoring the real-size benchmark's 21.9 GB into three separate machines took version 0.5.0 92 and 101 s, and rebuilding a node 120 and 132 s.

## Restores, as published before the release of 0.7.0

`bench/restores --memory-limit 6G --cores 0-7/8-15/16-23`, on a quiet machine: 5 GB of keys and values, and three nodes that share a disk.
That disk alone allows 2,100 MB/s. The figures are of all three nodes together, and every run is listed.

| | MB/s | CPU-seconds a GB | Of which Java's compilers |
|---|--:|--:|--:|
| From a folder, into new nodes | 1,028 and 1,087 | 8.7 and 7.5 | 3.1 and 2.5 |
| Those nodes' second restore, under another prefix | 714 | 5.1 | 1.0 |
| With 24 incrementals, encrypted, from a bucket that takes 30 ms a request | 502 | 13.8 | 5.3 |
| Rebuilding one node after a restore | 602 | 4.5 | 1.2 |

Beside 57,600 payments operations a second, nodes of four cores restored 47 MB/s each. The worst five seconds had a write p99 of 13 ms, against 4 before.

A long chain loads in more streams with a larger heap. For 24 incrementals, a node has three with 4 GiB, and all twelve with 20 GiB.

`get --from` reads one key from 95 backups in such a bucket in 1.8 to 2.2 s, on a busy machine. The [journal](restore-speed.md#where-they-went) says where a restore's time goes.
