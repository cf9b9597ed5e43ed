# A fresh `WATCH` of an absent key failed after an outage

**Found by** `expiry` seed 112012, on 41ecb03d. A tester of cluster time then showed it on real processes.

**How it showed.** Just after a power cut of all nodes that outlasted `history.retention`, `EXEC` answered nil although its key was unchanged. Nothing was written.

**Cause.** The watch took its time from the leaseholder's rough clock, which omits the outage. Cluster time and the GC threshold then jumped past it. A delete could have been collected there, so the key counted as changed.

**Fix.** A leaseholder without bounds gives no time, so `WATCH` waits.

**In a mixed cluster.** A leaseholder of 0.7.0 answers as before.

**Test.** `TimeAfterOutageTest.aFreshWatchOfAnAbsentKeyHolds`.

**Cost,** and the other options: see [the time that clients are shown](../time-after-an-outage.md).
