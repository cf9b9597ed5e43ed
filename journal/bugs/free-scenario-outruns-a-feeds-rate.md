# The `free` scenario asked a feed to be faster than `export.rate`

**Found by** seeds 2608, 2680 and 3268, in which a feed did not catch up within 120 s. All three had a repair, which was the first suspect, and had no part in it.

**Cause.** The check was wrong, and not the feed. All three seeds have `export.rate` at 32 KiB a second, values of up to 1,500 bytes, eager writers, and a retention
that never ends a slow feed. A pass goes in key order, and so mostly uses one node's rate at a time, which both consumers share. That allows 3.9 MB in 120 s, and more was owed.

| Seed | Given in 120 s | Share of the rate | Where the rest went |
|--:|--:|--:|---|
| 2608 | 3.5 MB | 89% | The consumers drop one page in ten on purpose |
| 2680 | 3.2 MB | 83% | The same, and a few calls given up |
| 3268 | 2.1 MB | 53% | The consumer gives up half of its calls after a second, and most pages took longer. Those had been read and paid for |

**Fix.** The wait is 120 s, and as much longer as the rate takes for the bytes that the consumers were really given meanwhile. A feed that stands still, or has no rate limit, fails after 120 s
as before. No version can be given twice, so the wait is bounded. The three seeds then pass with every other check.

| Option | Why it lost |
|---|---|
| A longer fixed wait, or a higher rate | It would hide a slow feed in every seed, or stop testing feeds that wait for their rate |
| Allow for the bytes that are owed | A stalled feed would get that time too |

Bytes of calls that were given up earn no time. So a seed like 3268 with a still larger backlog can fail; look for "was not answered" in its trace.

**Test.** With a planted error that begins no pass, the check fails a `feed` seed after 120 s.
