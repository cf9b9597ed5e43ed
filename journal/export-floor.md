# Keeping 31 MB/s a node from start to end

**Problem.** The adaptive throttle never went below 36 MB/s, yet a full made 22 MB/s a node on 60 nodes, and 28 to 30 beside
traffic on three. Nothing recorded where a node's time went.

Now each node logs that when its share ends:

```
Job 9: this node exported 190.5 MB in 5.4 s: 87% waiting for the adaptive throttle, ...; 8% with nothing left to read; ...
```

## Causes

| Cause | How we knew | Change |
|---|---|---|
| The 60 nodes' S3 store put the whole bucket on one machine | The [large run](large-runs.md) was repeated with it spread, and met the floor | None in the product |
| The floor was only a limit. Time lost to a late timer, a busy processor or a slow upload was gone | The bucket saves up a twentieth of a second. Not measured apart | A node keeps count of its arrears, and may go half as fast again to repay them |
| Ranges were handed out in key order, and neighbours share their replicas | The model below | They are drawn at random (`Round`) |
| A job's ends take about a second: the command, the checks, the last uploads, a node with one range more | In the logs, 4 to 8% with nothing left to read, and shares of 175 and 198 MB | The first eight seconds have a margin of 30%, not 15%. Uploads to a directory are paced at 32 MiB/s or more, not 16 |

Beside traffic a node also reads one page at a time, and another for each quarter of a second of arrears. Several runnable
export threads took the network thread's core, however nice they were. Export threads also sleep while that thread is behind.
These two were not measured apart from the other changes.

## Handing out

A throwaway model had 60 nodes at 35.65 MB/s, and 14,000 ranges in 280 groups with the same replicas, as after spreading
and then splitting. Each cell had three seeds. Three runs never ended, probably by a fault of the model, and are left out.

| | The busiest node's first share, over the mean | MB/s a node | With six nodes at 60% speed |
|---|---|---|---|
| Key order | 1.15 to 1.21 | 30.0 and 30.8 | 29.1 to 29.8 |
| At random (chosen) | 1.00 to 1.01 | 35.1 | 31.3 to 31.7 |
| At random, and taking work back at a gap of 10% | The same | 35.1 to 35.2 | 30.9 to 31.7 |

Taking work back sooner gained nothing, so it was not built. Handing out on demand would balance best, but puts the coordinator
between every two ranges (reasoned). With few ranges the draw can leave a node one range over, which the head start pays for.

## Figures

Three nodes of three cores on a crowded machine, one run each, in MB/s a node by the job's own clock.

| | d73768f | After |
|---|---|---|
| 1.12 GB to SeaweedFS beside 200,000 operations/s, `export.rate` 48MiB: the nodes' first backup | 25.8 | 27.9 |
| The second | 34.1 | 36.4 |
| 560 MB to a directory beside 400,000 operations/s, three in a row, before the head start | | 38, 34, 39 |

Write p99 on that machine was too noisy to compare: windows reached 111 ms beside the first build's S3 backups, and 352 ms in
the second's run, which had 623 ms before any backup.

## Still missed, and a wrong guess

**A cluster's first backup to S3 misses the floor if it is short.** We blamed lost time inside the export, and built the arrears for
it. The new log then showed that the nodes exported for 9.7 s of the job's 13.4, at 38 to 39 MB/s. The rest is outside their
shares, and the second job did not have it. Probably it is the S3 library's first use, on the coordinator and then on every
node. Asking the nodes to open the destination while the coordinator does would overlap the two.

The floor also cannot hold once a node must scan over six times what it saves, or more than `export.rate`. At the end of
`bench/compare` the ratio is [near that](backup-speed.md#less-cpu-for-each-byte).

## The exact rules in 0.8.0

The manual leaves these details out, since no user acts on them.

One governor on each node shares it between requests and background work. It always allows a job its least rate, which takes some idle CPU. The job gets more
while the p99 of the node's reads and of its writes are under 10 ms, and within 25% or 1 ms of their usual.

| `backup create` or `schedule create` with | The job's least rate on a node |
|---|---|
| Neither option | 31 MB/s of keys and values from start to end, shared by all such jobs. To keep that average, a node aims at 36 MB/s. After a delay it adds 18 MB/s, to make up for as much as 30 s of lost time |
| `--deadline 6h` | What it takes to end in 85% of that time, from what is left. It may be above or below 31 MB/s |
| `--rate 20MiB` | As with neither, but the job never scans more than that in a second |

A schedule's option applies to each of its fulls and incrementals. `export.rate` caps them all together. A node may have to scan six
bytes for each one that it saves, so leave that setting well above it.

`status` warns at once of a deadline that needs more than `export.rate`, and after 20 s of one that the job is too slow
for. A job that misses its deadline goes on at the usual pace.
