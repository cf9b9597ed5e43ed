# A feed skipped writes after a power cut with slow clocks

**Found by** a tester of cluster time, on real processes.

**How it showed.** An idle cluster lost power, and started with its wall clocks an hour slow. A feed skipped 30 of 30 acknowledged writes, which were stamped up to 10 s below an earlier `resolved`.

**Cause.** A feed of quiet keys logged nothing, and nodes save the time only every 15 s. So no disk had the feed's time, and cluster time began below it.

**Fix.** A pass ends at "now", which is at most a second beyond a committed entry. A start after a power cut lets that second pass.

**In a mixed cluster.** A leaseholder of 0.7.0 still shows unlogged times. So an upgraded node that starts cluster time lets 20 s pass. One of 0.7.0 does not.

**Test.** `TimeAfterOutageTest.aFeedOfQuietKeysMissesNoWriteThoughClocksStartSlow`, and the `time` scenario.

**Cost,** and the other options: see [the time that clients are shown](../time-after-an-outage.md).
