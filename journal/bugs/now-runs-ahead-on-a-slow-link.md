# `SF.NOW` ran ahead behind a slow link

**Found by** a tester of the core, on real processes.

**How it showed.** One node's uplink was congested for 150 s, with right clocks. `SF.NOW` then showed a deadline as passed, and the payment was made afterwards. A feed from that time missed a later write.

**Cause.** "Now" was the leaseholders' upper bound, and was shown at once. Nodes with narrower bounds still stamped writes below it.

**Fix.** A leaseholder gives a time only once its lower bound has passed it, as it does with a write.

**In a mixed cluster.** A leaseholder of 0.7.0 answers as before.

**Test.** `TimeAfterOutageTest.aDeadlineThatAFarNodeShowsAsPassedHasPassedOnAllNodes`, and the `time` scenario.

**Cost,** and the other options: see [the time that clients are shown](../time-after-an-outage.md).
