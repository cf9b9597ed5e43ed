# A feed showed a write before its time

**Found by** a tester of the clients, on real processes.

**How it showed.** From 75 s into a partition, a feed on the smaller side gave an order before its writer had been answered. A shipment for it on the other side was stamped below it, and a backup held the shipment without the order.

**Cause.** A pass ended at the leaseholder's upper bound, and waited at most 100 ms for cluster time to reach that.

**Fix.** A pass ends at "now", which has passed before the pass begins. So have all of its versions.

**In a mixed cluster.** A leaseholder of 0.7.0 answers as before.

**Test.** `TimeAfterOutageTest.aFeedShowsNoWriteBeforeItsTime`.

**Cost,** and the other options: see [the time that clients are shown](../time-after-an-outage.md).
