# Throttling exports

**Problem.** The configured rate must never be exceeded by more than 10%, exports should use spare capacity, and
they must neither hurt writes nor starve.

## The byte rate

A page reserves its bytes before it runs, and is corrected afterwards by what it scanned. Charging only afterwards
would let four slots burst four pages at once. The bucket saves up a twentieth of a second, and a page takes at most
half of that, so pages shrink at low rates. `AdmissionTest` shows every second within 10% at 16 KiB/s, 1 MiB/s and
200 MiB/s, in virtual time. One value larger than a burst still overshoots, and is repaid as debt.

## Fixed or adaptive

The adaptive throttle compares the node's write p99, four times a second, with its usual p99. It multiplies the rate by
0.6 when that has risen by both 25% and 1 ms, and by 1.15 otherwise, never below 31 MB/s. These constants were chosen
by reasoning, and not tuned. We watch latency and not CPU, because TiKV's tuner has a known loop: the backup slows the
writers, CPU falls, and the tuner speeds the backup up.

Three nodes pinned to 3 cores each, 2 million keys, a ceiling of 200 MiB/s, back-to-back fulls, one run of 15 s for
each cell. The measured peak was 219,000 operations a second. **Other work shared those cores, with a load average of
47 to 84 on 32 cores, so the noise is as large as the effects.** At 80%, the run without a backup was slower than one
with.

| Load | No backup: worst-window write p99 | Fixed: p99, scanned per node | Adaptive: p99, scanned per node |
|---|---|---|---|
| 50% | 44 ms | 293 ms, 68 MB/s | 53 ms, 53 MB/s |
| 80% | 156 ms | 116 ms, 81 MB/s | 162 ms, 37 MB/s |
| 95% | 553 ms | 4,260 ms, 18 MB/s, and traffic fell behind | 348 ms, 22 MB/s |

Adaptive is the default. It stayed near the figure without a backup in all three rows, and fixed did so in one. That
was weak evidence, so we repeated it on a quiet machine, below.

At 95% the floor was missed. The throttle allowed 31 MB/s, but the cores were saturated and export threads run at low
priority. We think that they did not get the CPU, but did not profile it. The floor bounds the throttle, and not the
operating system's scheduler.

## Followers or leaders

At 50% load and a fixed rate, one run each with a load average of 82 to 91: from leaders 96 ms and 47 MB/s, from
followers 214 ms and 42 MB/s. An earlier run from followers gave 293 ms, so this decides nothing. On three nodes with
even leases every node exports a third either way. Followers stay the default by reasoning: they take work off a node
that leads a hot range.

## Both again, on a quiet machine

Commit 1c7933f, `bench/throttles`, the same cluster, three runs with peaks of 367,000, 588,000 and 571,000 operations a
second. Each cell is the worst five-second write p99 in ms, for each run in turn.

| Load | No backup | Fixed at 200 MiB/s | Adaptive | Adaptive, from leaders |
|---|---|---|---|---|
| 50% | 10, 10, 14 | 40, 101, 191 | 11, 21, 11 | 11, 13, 15 |
| 80% | 8, 34, 680 | 52, 639, 47 | 13, 586, 22 | 15, 47, 22 |
| 95% | 11, 1,892, 18 | 113, 2,638, 82 | 12, 3,015, 22 | 13, 2,490, 18 |
| MB/s saved by a node | | 37 to 56 | 10 to 19 | 7 to 19 |

A fixed throttle at the default ceiling broke the 50 ms promise in seven cells of nine, and the adaptive one in two.
Both of those were in the second run, when the host was withholding CPU and the cluster could not hold 95% even without
a backup. The phases run one after another, so a backlog from the fixed phase also spills into the next. The 680 ms
without a backup is unexplained. Leaders and followers cannot be told apart on three nodes.

The last row counts only checkpointed bytes of live keys, and each phase cancels its last job, so it is well below what
was scanned. Adaptive stays the default. Its price is speed: under this traffic it saves about a third as fast.

## Overwritten versions

The rate is charged by bytes scanned. After these runs' writes, a full of 560 MB scanned 1,617 MB, since it passes
over overwritten versions that are still retained. Under heavy overwriting a full therefore takes longer than its
size suggests. [The floor now counts bytes saved](backup-speed.md), and the throttle
[is warier](backup-latency.md) than the one measured here.

## Bursts at a very low rate

At 16 KiB a second the fault test saw up to 1.5 times the rate over five seconds. We logged the large pages: one with a
budget of 409 bytes was charged 100 KB, for one hot key. To find its newest version, the page steps through the key's last
block in every run, and each old version there was charged.

Ending the page inside that search would put a new kind of cursor into backups, and each further page would read the same
blocks again to find its place (reasoned). That opening seek has never been charged, nor the same search in a memtable, nor
the jump over a key's later versions. So the search now counts only up to the page's limit. **This changes what is counted,
and not what is read.** The rate limits rows; the seeks cost up to two blocks a run for each page on top, as they always did.
