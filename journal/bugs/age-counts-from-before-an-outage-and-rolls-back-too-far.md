# An age counted from before an outage, and a rollback went too far

**Found by** a tester of cluster time, on real processes.

**How it showed.** Just after a power cut of 9 s, `restore --as-of -5s --replace` restored a state that was 14 s old. It undid 13 of 34 acknowledged writes, and exited with 0.

**Cause.** Ranges get leaseholders before the new timeline is established. Those gave their rough clocks as "now", which omit the outage.

**Fix.** A leaseholder without bounds gives no time, so the command waits. It also asks for the unsettled periods after the time, since the timeline that it waited for may open one. No test covers that order.

**In a mixed cluster.** A leaseholder of 0.7.0 answers as before.

**Test.** `TimeAfterOutageTest.nowIsNotFromBeforeTheOutage`, and the `time` scenario. The same class shows three more faults of that clock: a past time was refused as the future, and jobs and scheduled runs were dated before the outage.

**Cost,** and the other options: see [the time that clients are shown](../time-after-an-outage.md).
