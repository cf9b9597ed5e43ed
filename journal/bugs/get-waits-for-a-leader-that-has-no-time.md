# A get waited for a leader that had no time

**Found by** a tester of the fixes to cluster time, on real processes. No release had it.

**How it showed.** Five nodes lost power, and two stayed off. Of the gets sent as the others started, 26 and 68 got `UNAVAILABLE` after 20 s, though their ranges had leaders.

**Cause.** A client finds a leader by asking the members for the time. A leaseholder without bounds [no longer gives that](../time-after-an-outage.md), so the search never ended.

**Fix.** Such a leaseholder answers with a redirect to itself. That now ends a search which holds requests up.

**In a mixed cluster.** A Java client of 0.7.0 still searches until its timeout. By our reading its retry then works, since it has learnt the leader.

**Test.** `TimeAfterOutageTest.aGetThatHasToLookForItsLeaderNeedsNoTime`.

**Cost.** The leaseholder waits 400 ms for the time before it redirects.
