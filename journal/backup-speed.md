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
four hours of writes are 2.5% of the store. The floor's margin rose from 5% to 15%, for the ends of a job, and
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
