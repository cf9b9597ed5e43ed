# A payment landed after `SF.NOW` had passed its deadline

**Found by** a tester of cluster time, on real processes.

**How it showed.** `SF.NOW` was past a held-up payment's deadline, and its key was absent. The idle cluster lost power, and started with slow wall clocks. The payment was then made, up to 9 s below that `SF.NOW`. It took a low `replication.check-rate`, since the audit otherwise logs an entry every 4 s.

**Cause.** `SF.NOW` showed a time that no disk had, and cluster time began below it.

**Fix.** "Now" is at most a second beyond a committed entry. A start after a power cut lets that second pass.

**In a mixed cluster.** A leaseholder of 0.7.0 still shows unlogged times. So an upgraded node that starts cluster time lets 20 s pass. One of 0.7.0 does not.

**Test.** `TimeAfterOutageTest.aDeadlineThatWasSeenToPassStaysPassedThoughClocksStartSlow`, and the `time` scenario.

**Cost,** and the other options: see [the time that clients are shown](../time-after-an-outage.md).
