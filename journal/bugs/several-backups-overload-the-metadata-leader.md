# With 1,020 nodes, four backups overloaded the metadata leader

**Found by** [the run of 0.5.0](../large-runs.md#1020-nodes), with 17 nodes on each machine of six cores.

**How it showed.** Beside four throttled fulls, splits took 2.4 s, 149 nodes were not shown as live, and the median node had been given 38 of
about 400 exports.

**What was tried.** We ran 1,020 whole nodes of 0.6.0 and 100,000 ranges in the simulator, with four throttled fulls, a split each second and no
other traffic. A throw-away change measured the CPU of the leader's loops. Then it made each task take six times that long. Each row is one run of 12 to 17 s.

| Tasks take | Jobs | Control loop, cores | Jobs' loop, cores | Slowest split | Live nodes | Exports queued on the median node |
|---|---|--:|--:|--:|--:|--:|
| No time | None | 0.18 | 0.00 | 40 ms | 1,020 | 0 |
| No time | Starting | 0.15 | 0.55 | 31 ms | 1,020 | 383 |
| No time | Crawling | 0.11 | 0.09 | 20 ms | 1,020 | 367 |
| Six times their CPU | None | 0.09 | 0.00 | 60 ms | 1,020 | 0 |
| Six times their CPU | Starting | 0.14 | 0.20 | 75 ms | 1,020 | 76 |
| Six times their CPU | Crawling | 0.10 | 0.14 | 21 ms | 1,020 | 182 |

The cores are as measured, so a sixth of a core saturates a loop in the last three rows.

- **The slow hand-out was reproduced.** Four jobs of 100,000 ranges take about 7 CPU-seconds to start, four fifths of it in `DispatchPass`.
  That grows with jobs times ranges, and on a slow leader it fills the jobs' loop for half a minute or more.
- **The slow splits and missing nodes were not.** Jobs added no measurable work to the control loop, and no split or report waited for theirs. Checkpoints
  did not hold up the log either.

**Likely cause, not shown.** The simulator gives each loop a core of its own. The real leader shared a busy machine with 16 nodes, had only the first
compiler, and was told that it had two cores. There a jobs' loop that never rests takes CPU from the control loop. By reading, two things then make it worse:

- A node whose report is 3 s late loses its share of every job, and those ranges are handed out again.
- Weighing a job's progress holds the directory's lock for a walk of all ranges, and reports and splits need that lock to change an entry. It happens
  after 1, 2, 4, 8 seconds and so on. The simulator has one thread, so it cannot show that wait.

**Also seen.** With no job at all, half of the control loop's work is `Fitness.review`, which is new in 0.6.0 and walks every range once a second. The loop's
longest turn was 40 to 90 ms. It could skip the walk while no range's bounds have changed.

**Not traced.** The splits of 2.0 to 2.5 s in [the fault test](../checking-every-promise.md#the-last-check-of-050). Their times include the command's start.

**Not fixed.** We found no wait to remove. No test shows the bug, since only the large run has.
