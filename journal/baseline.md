# The baseline

The tag `baseline` is commit `ebb9007499f32bb3e1cfae806d6bb188abcd401b`. Later versions are measured against it.

## What it was

The first version that did the whole job: Raft ranges on a shared log, the metadata group, the Java client, the Redis
protocol, backups with the adaptive throttle, restores, and the load generator. It had not been tuned.

- Its store kept everything in RocksDB, with two inserts a write ([storage-layout.md](storage-layout.md)). Hashed memory
  tables and packed runs came later ([store-speed.md](store-speed.md)).
- A leader's sends were not paced, Raft frames left through the control loop, and exports ran at the same priority as
  requests ([pacing-and-collector.md](pacing-and-collector.md)).
- It predates the black-box fault test and most of the simulation runs, so it has the bugs that they found. Use it only
  for measuring.

## Its figures

```console
$ taskset -c 0-11 bench/backup-under-load --cores 16-18/19-21/22-24 --client-cores 25-28 --seconds 15 --json
```

An otherwise idle VM with 32 AMD EPYC cores and 128 GB. The three runs alternated with three of commit `e16f26d`, the
baseline first, with no warm-up run. Each commit ran its own copy of the script and of the load generator; what they
send and time is the same in both, except that the later generator fetches all routes before its warm-up.

| | Run 1 | Run 2 | Run 3 | Median |
|---|--:|--:|--:|--:|
| Peak operations/s | 317,164 | 370,756 | 393,750 | 370,756 |
| Operations/s of 50,000 offered, no backup | 50,014 | 50,007 | 50,010 | 50,010 |
| The same with backups | 50,014 | 50,002 | 50,011 | 50,011 |
| Worst-window write p99, no backup, ms | 5.279 | 4.415 | 5.119 | 5.119 |
| The same with backups | 8.959 | 9.279 | 9.983 | 9.279 |
| Longest stall, no backup, ms | 14.015 | 15.743 | 15.295 | 15.295 |
| The same with backups | 64.511 | 21.119 | 33.535 | 33.535 |
| Backup, MB/s saved by a node | 21.6 | 22.3 | 22.8 | 22.3 |
| Backup, MB/s scanned by a node | 28.8 | 29.5 | 30.7 | 29.5 |
| Restore, MB/s | 81.6 | 82.0 | 70.1 | 81.6 |
| Errors | 0 | 0 | 0 | 0 |
| Keys restored, with a matching fingerprint | 2,000,000 | 2,000,000 | 2,000,000 | 2,000,000 |
| Keys checked against the clients' record | 23,666 | 23,211 | 24,921 | 23,666 |

It was run again with `export.rate` 200MiB. Those figures, and the current ratios to them, are in
[docs/performance.md](performance-before-0.8.0.md#a-backup-under-load).

## A flaw in the comparison

The benchmark measures the peak before it takes backups, so a faster version has made more overwrites by then, and a full
backup must scan past them. The baseline scanned 1.3 bytes for each that it saved, and `e16f26d` 1.6. That would explain
why the later commit scans faster and saves slower, but we did not test it. Backups taken after an equal number of writes
would settle it.
