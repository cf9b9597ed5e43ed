# What a full backup costs

**Problem.** Beside traffic a node saved 14 to 21 MB/s of the needed 31, because a full backup scans overwritten
versions and the throttle's floor counted those. Unthrottled, the cluster saved 407 MB/s against a goal of 1,000.

## Overwritten versions

With zipfian writes, a full of 560 MB scanned 990 to 1,220 MB, and 42% of each new write's bytes were added to that.

| Option | Result |
|---|---|
| In each run, jump by the index to the block with the key's newest version | Chosen. 27 to 31% of new bytes are added. Values that lose are not copied, and a hot key needs no second lookup |
| Remember blocks that hold nothing visible (calculated) | About 7% of the blocks that are read. A block has 14 rows, and rarely written keys lie between the others |
| Keep each run's newest versions apart (calculated) | They are 25 to 38% of a run, which the jump already reaches |
| Keep the newest versions of *all* runs apart (reasoned) | The only way for a full to cost what it saves. But it means merging all day for a nightly job, in runs too wide for incrementals and GC. Upkeep already takes as much CPU as a running export |
| Count the adaptive floor in bytes saved | Chosen. The throttle learns the ratio of scanned to saved, up to six. `export.rate` still limits what is scanned |

So a full still costs more than it saves, and the throttle now pays for that. At Larkspur's size the excess is small:
four hours of writes are 2.5% of the store. The floor's margin rose from 5% to 15%, for the ends of a job ([it now does more](export-floor.md)), and
`bench/compare` now uses the default `export.rate`; its old 48MiB cannot save 31 MB/s once under 62% of a scan is visible.

In the last run, on a shared machine, a node saved 35 MB/s while a job ran at half of the peak, and 32 at 80%. With the
start of each command, that is 31 and 28. A node's first backup is slower: 27 and 29 while it ran, at e1ec79c.

## Unthrottled

An otherwise idle machine, three nodes of three cores. MB/s with the command's start, and in brackets by the job's own
clock. Fresh is three backups after a first, and overwritten is one after 15 to 20 s at the peak.

| | 93a8798 | e1ec79c |
|---|---|---|
| 560 MB, fresh | 659, 659, 691 | 583, 544, 727 (821 to 1,264) |
| 560 MB, overwritten | 399 | 413 (566) |
| 2.8 GB, fresh | 930, 1,124, 1,250 | 1,120, 1,129, 1,302 (1,320 to 1,522) |
| 2.8 GB, overwritten | 814 | 1,054 (1,217) |

The small backup is no faster, and **misses both 1,000 MB/s and three times Ignite**. Starting the command takes 0.35 s
of the 0.56 s that the first goal allows; the second allows 0.3 s. Inside the job, checks and commits take about 20 ms
at the start and 30 ms at the end, and all nine cores work in between.

The profile of an overwritten full is flat: zstd 22%, reading blocks 10%, LZ4 9%, merging and passing rows about 20%,
opening each page's sources 8%, encoding 7% and writing files 7%. Reusing zstd's contexts and gathering writes were the
cheap gains. Ignite copies its files, which is not a read at a timestamp. To match that, a backup would have to be
whole segments, copied as they are, with history and other ranges' keys in them. That is another format, and was not
built.

## Less CPU for each byte

**Why 407 MB/s had become 308.** A full's cost follows the overwrites that are retained. With one build, 560 MB scanned 576 MB
when fresh, 1,750 MB after 12 million overwrites, and 2,900 to 3,400 MB after about 26 million. Its export threads took about 2, 4
and 9 to 12 CPU-seconds. Right after the writes, merges took up to 9 more. The older build was not rerun on the longer load.

In the last of those profiles, comparing keys took 22% of the export threads, reading files 20%, zstd 12% and LZ4 10%. One pass
allocated 5.8 GB, mostly for read buffers that each page grew anew for each run.

| Change | Why |
|---|---|
| A page holds versions in a backup block's own encoding (`Pack`) | No object is made for a version, and none is visited again. The format is unchanged |
| A tournament with offset-value codes replaces the merge's heap | Most matches compare one number, and "the same key" needs no comparison. Merges, folds and scans share it |
| Pages of 4 MiB, and reads of at most 24 KiB | Each page opens every run. With the first change, allocation fell to 1.3 GB |
| Rows that came after the timestamp are not sorted | A table that opened just before it was sorted again and again as it grew: 11% of a backup beside traffic |
| The trial chooses among zstd's levels -3, -2 and -1 | On values like the benchmark's: 1,660, 1,500 and 1,090 MB/s, for 2.5%, 1.2% and 0% more than level 1. JSON stays at level 1 |

Three nodes of three cores, on a machine whose other cores were overloaded; one run of each build, with three backups in a cell
but for the first. The second build also has other changes, among them wider merges, with which it scanned 7% more.

| 560 MB | d73768f: export threads, CPU-s | Job, s | 40ab327: CPU-s | Job, s |
|---|---|---|---|---|
| A node's first backup | 3.0 | 1.21 | 1.7 | 0.73 |
| Fresh | 2.6, 2.3, 2.1 | 0.74, 0.58, 0.44 | 1.3, 1.3, 1.5 | 0.40, 0.37, 0.38 |
| After 12 million overwrites | 4.3, 3.8, 4.4 | 1.19, 0.70, 0.77 | 3.7, 3.4, 3.2 | 0.82, 0.74, 0.74 |

Another run of d73768f had fresh backups of 1.6 to 2.2 CPU-seconds, so the noise is near half of the gain. On one thread and one
store with 26 million overwrites, a warm pass went from 4.1 and 4.6 s to between 2.4 and 3.2.

We expected the first two changes to halve the cost. Alone, they could not be told from the noise. And level -3 alone
was a mistake: on fresh data it is so near the 3% limit that a failed trial fell back to level 1.

**Still missed: 1,000 MB/s and three times Ignite, for 560 MB.** What is left is flat: LZ4 14%, zstd 13%, reading 12%, and the
rest in the merge and in cache misses on the indexes. It grows with the sum of each run's distinct keys, since a block
must be expanded to learn its keys. These designs were only reasoned about:

| Design | Why not |
|---|---|
| Copy blocks into the backup as they are | Helps only where one run holds all of a span's live keys. After the benchmark's overwrites none does, and the base's blocks are RocksDB's |
| Keep each full's result as a run, for the next to start from | Speeds up only fulls that are closer together than the retention, which is the benchmark and not a nightly job |
| Segments with keys apart from values, and values that can be read one by one | **This would do it:** an overwritten version would cost only its key. It needs a new store format, and gives up compressing values together |

Even a job that took no time would miss three times Ignite, because the command takes longer than that to start.

## From cold data, in 0.4.0

The goal was 2 CPU-seconds a GB, and **it is missed**. `bench/bulk-costs` backs up 2 GB with nothing in the page cache.

| | First backup | Second | Of the second, compiling |
|---|--:|--:|--:|
| 0.3.0, on a shared machine | 9.1 | 7.5 | Not recorded |
| 0.4.0, on a machine of its own | 6.9 | 5.2 | 0.4 |

The machines differ, so this is no ratio. On the shared one the export threads went from 5.5 to between 3.0 and 3.7. That
came from the store, whose old data now lies in segments and not in RocksDB. On one thread with warm files, a scan of 24
runs took 0.8 to 1.1 CPU-seconds a GB and compressing 0.7 to 1.0, so those two alone nearly use the goal up there.
Writing the files adds 0.5 to 0.8, and handing pages out on the jobs' loop 0.6.

| Trial | Result |
|---|---|
| One probe of the serving loops for all background threads (c8c6c67) | Network loops 0.27 to 0.34 against 0.37 to 0.43, in two runs side by side. The total did not change beyond the noise. Kept, as it is no more complex |
| A shortcut for keys with one version, with no search and no copy | 7% of the scan in five pairs of runs, or 3% of a backup. Not worth a method on every source, so never committed |
| zstd at level -3 | Nothing to gain: the trial already chooses among -3 to 1 for each section |

We expected the work for each row to dominate the scan. The profile is flat, with copying bytes at its top: a row is
copied into its page and then into its block, and a page of 4 MiB has left the processor's cache by then.

## To S3, in 0.5.0

The earlier figures were to a folder, and a profile of three nodes that sent 2.8 GB to SeaweedFS looked quite different: the
uploads cost two thirds as much as the export. The machine was shared, with a load of 11 to 50, which nearly doubles every
figure here, those of the roofline too. Each change has its own stacks, so one profile before and one after give each gain by
itself, in CPU-seconds for a GB of keys and values, at 48 MiB/s a node.

| Part | Roofline | Before | After | Change |
|---|--:|--:|--:|---|
| zstd | 0.45 | 1.32 | 0.77 | The trial also tries levels -10 and -5, and accepts 5% more bytes than level 1, not 3% (b59d748a) |
| Merging and packing rows | 0.1 | 0.71 | 0.61 | Stretches of one run skip the merge (fc1ccd12). See below |
| New buffers for pages | 0 | 0.15 | 0.06 | They are used again (ac131591). The export's garbage fell from 2.1 GB for each GB to 1.1 |
| Reading, checking and LZ4 | 0.75 | 1.15 | 1.02 | Read-ahead starts with an index page, which by calculation takes three reads and not 3.8, and goes once it is passed |
| Asking whether the loops keep up | 0 | 0.34 | 0.21 | None: it follows the time of the rest. An idle network loop pays as much again to answer |
| **The export threads, with all else** | 1.3 | 4.33 | 3.33 | |
| MD5 | 0 | 0.84 | 0 or 0.88 | CRC-32C where the store checks it: MinIO does, and SeaweedFS 4.18 does not |
| SHA-256 for the signature | 0 | 0.47 | 0.47 | None. The SDK insists on it without TLS, and skips it with |
| The socket | 0.2 | 0.72 | 0.78 | None. The HTTP client writes 8 KiB at a time, and the SDK has no setting for that |
| Asking the collection for its key | 0 | 0 | 1.4 | New, for plain backups only: three small requests for each file, in code that is hardly compiled |

The roofline is each library alone on one backup's blocks, and the kernel's share of the direct reads. Unthrottled to a folder,
the export threads went from 4.2 to 2.7, and the files grew by 1.4%. JSON stays at level 1, where level -1 is 58% larger.

**What requests notice is the bursts, and those were in the upload.** A folder was written in paced slices, but a file for S3
was hashed for up to 14 ms without giving way, and then sent at the speed of the link that Raft shares, 3 to 8 MB at a time from
each of four threads. It now goes in the same slices, of about 300 KB. Without TLS the SDK reads the body once to sign it,
so the pace starts only when the request is about to be sent.

| Trial | Result |
|---|---|
| CRC-32C alone, and the file again with MD5 unless the store confirms it (2f2e6a2f) | Lost. A slow store that ignores it got 27 MB for a backup of 12. The first files now carry both |
| Trusting the signature's SHA-256 in place of MD5 | SeaweedFS stored a body whose SHA-256 was wrong, and one whose CRC-32C was. It refused only a wrong MD5 |
| The paced body as a `SequenceInputStream` | Closing one walks through all its remaining parts, and so waited out the pace after a failure. A test found it |
| A smaller hash table for zstd | 5% quicker, within the noise |
| Remembering the collection's identity between files (reasoned) | Saves one request of three, but would miss a collection that was deleted and made again with a key |

**A wrong guess.** We expected the stretches to take most of the rows' cost away. They leave the merge almost nothing to do, but
what is left is three comparisons of keys and two copies for each row, and the first touch of each expanded block.

**A plain backup to SeaweedFS is no cheaper than before.** The three requests for each file take back what the export saved, and
MD5 stays. `bench/bulk-costs --uri` gave 18.5 for a node's first backup of 2 GB and 12.5 for its second, on the shared machine: 4.7 in
uploads, 3.5 in compiling and 2.8 in the export. An encrypted backup makes no such requests, and a heap of 1 GiB makes files of 3 MB
where a large one makes 8. Neither of those was measured, nor was the gain of pacing for requests.

**Still missed.** The libraries and the disk alone take about two fifths of the export threads' time. Only a backup made of the
store's own blocks would remove LZ4 and zstd, and with 2.5% of the keys changed, half of those blocks hold a dead version.
