# A repair did not list transactions that it rolled back

**Found by** a tester of `range repair`, on real processes.

**How it showed.** 128 acknowledged `MSET`s lost their key in a healthy range, and the report listed none.

**Cause.** Only leaseholders name their unfinished transactions. The repair planned while some ranges that kept a majority had none.

**Fix.** The repair waits up to a minute until every key is either served or dead (`Elections`). The report names any other keys.
At first the wait had no end. Seed 48 of the `repair` scenario then stalled, on a healthy range beside a dead one.

No format changes. In a mixed cluster, a metadata leader of 0.7.0 still has the bug.

**Test.** `RepairTest.aTransactionIsNamedWhoseHealthyRangeHasNoLeaderAtFirst`, with a short and a long election.

**Cost.** A healthy range that cannot serve holds up the repair for a minute, and its transactions stay unlisted.
