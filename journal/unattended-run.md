# Leaving backups alone

**Problem.** Schedules, pruning, GC and restores each have tests in the simulator. We wanted one run of them all on real
processes and a real S3 server, judged by what clients saw and by the bytes that are really stored.

The first script passed at once, but it was weak. It added up the sizes that manifests and ranges report, so it could
not see a leaked file, and its traffic wrote too little for a leak to show. `python3 -m faults.days` replaces it. It
counts the objects in the bucket and the files of the stores, overwrites the data about once a day, cuts a proxy before
the S3 server, and compares every scheduled backup with the fault test's record before it is pruned.

## The bug that it found

**A new schedule whose first backup was stuck showed nothing in `status`.** An incremental with nothing to follow
becomes a full. If that full was still running, later incrementals were skipped in silence, on purpose, since a first
full is expected to take long. With the destination down, a cluster could thus have no backup and no warning until the
next night. They now count as missed (`ScheduleTest.aScheduleWhoseFirstBackupIsStuckShowsInStatus`). The price is a
warning during a healthy first full that outlasts an hour, when it is true that there is no backup yet.

## What was wrong with the run itself

The limits were never changed: the last day may add a quarter of what it wrote.

- It once fell two minutes behind in reading backups, on starved cores, and one was rightly pruned first. It now reads four at a time.
- The collection went from 74 to 86 MB and failed. The outage had left the second day short of incrementals. The
  two days that are compared now have no outage.
- It went from 75 to 92 MB and failed again. The days had drifted ten seconds into the next full, just before pruning,
  where the size swings by a whole full. The listing held nothing that `--keep` did not need. Days now end before the full.

## Results

Both runs were on a shared 32-core machine with a load average of 80 to 205, with a retention of 10 s. In both, every
backup and restore equalled the clients' records, and the nodes that stayed up gave no errors.

| | Three days | Eight days, before the last change above |
|---|---|---|
| Fulls, and their seconds | 4, of 15 to 49 | 8, of 17 to 60 |
| Incrementals | 20 | 47 |
| Splits, merges, kills, outages | 28, 22, 3, 1 | 34, 37, 8, 2 |
| Restores | 10 | 3 |
| Collection at each day's end, MB | 27, 73, 79 | 23, 72, 76, 76, 60, 103, 87, 84 |
| The three stores at their smallest, MB | 75, 100, 97 | 75, 130, 101, 97, 97, 91, 90, 89 |

The nodes' logs did not level off: they grew to 1,777 MB in all. Each is meant to fill 1 GiB before it drops anything,
and no run was long enough to see that. Restored moments come from the last day, since `--keep` has deleted the rest.

A restore of these 42 MB from SeaweedFS took about 20 s. The nodes were cold and short of CPU; we did not profile it further.

## What exports cost

`bench/export-costs`, with 3 million keys on three nodes. The machine's load average was 75 to 145 on 32 cores, which
does not change these counts. Nodes were restarted and Linux's cache emptied before each backup.

| Loaded keys | Changed | Incremental against full: bytes asked of Linux | Bytes from the device |
|---|---|---|---|
| Still within the retention | 1.40% | 1.45% | 2.18% |
| Passed by GC | 1.40% | 1.87% | **4.25%** |
| Passed by GC | 1.06% | 1.54% | 2.66% |

The first two runs changed more than 1% by mistake. The margin by the device's count is thin. This disk reads 8 MiB
ahead, so we think that each node read its whole small file of changes though it exported a third; we did not try another setting.

We first judged `export.rate` by Linux's counts too, scaled to the bytes scanned, and twice got 111% in the worst five
seconds. In the run whose windows we printed, that was one node in one window, near the jobs' end. That count includes
whatever else a node reads, so nodes now report `stillframe_export_scanned_bytes_total`. By it, with three jobs at
20 MiB/s, the highest of 72 single seconds was 101.4% and the median about 96%. We did not find out what the extra reads were.

`bench/big-range` passed again after the store was rewritten, and a job that passed `history.max-hold` failed with that reason and let go.
