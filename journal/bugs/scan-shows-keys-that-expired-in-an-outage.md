# A scan showed keys that had expired in an outage

**Found by** a tester of cluster time, on real processes.

**How it showed.** Twenty keys had 3 s left at a power cut of 8 s. As the nodes returned, scans showed all of them, up to 9.5 s after their deadline. Gets were right.

**Cause.** The scan read as of the leaseholder's rough clock, which omits the outage.

**Fix.** A leaseholder without bounds gives no time, so the scan waits.

**In a mixed cluster.** A leaseholder of 0.7.0 answers as before.

**Test.** `TimeAfterOutageTest.aScanShowsNoKeyThatExpiredInTheOutage`, and the `time` scenario.

**Cost,** and the other options: see [the time that clients are shown](../time-after-an-outage.md).
