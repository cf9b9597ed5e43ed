# The `free` scenario asked a schedule to be faster than `export.rate`

**Found by** seed 20154 of `free`, at commit `cb7a59d3`.

**How it showed.** "No progress: waited 120 s for a scheduled backup", at 182 s. The day's changes to schedules and to the
export were suspected first, and wrongly.

**Cause.** A mistake of the scenario. The seed sets `export.rate` to 4 KiB/s, and its incremental had over 2.5 MB to scan,
which is 10 minutes of one node's rate. Left to run, the job advanced in every 10 s, at 6.4 to 23 KB/s, and ended after 202 s,
at 240 s. It was exact, and the rest of the seed passed. The busiest node waited for the rate limit for 99% of its 190 s.
The wait allowed for the rate only if the schedule was continuous.

The five nodes' shares were uneven, from 0.2 to 0.8 MB, and the job showed 99% for its last 90 s. The likely reason is that
these bytes are thousands of versions of a few keys, and an extent is halved only between keys. That was not looked into.

**Fix.** `ExportWait`. After the usual 120 s the wait goes on only while the schedule's jobs scan at least half of one node's
rate in each 30 s, counted from the last 30 of those, and at most for the time that one node needs for the unsaved bytes. At an unlimited rate nothing changes.
Simply adding that time, as for rounds, would have let this seed stand still for 12 minutes.

**Tests.** `ExportWaitTest`, and the seed, which takes 75 CPU-seconds and so is not in the suite. With its job paused, the seed
still fails.

**Cost.** None to the product. A seed that ends within 90 s makes no further call, so it keeps its trace.
