# Restored ranges waited for a throttled copy

**Found** before 0.7.0 was released, which listed it as a known issue.

**How it showed.** A node was away during a restore, and came back. Another stopped before it had been copied, and the restored ranges took no writes.

**Cause.** The node lacks the restore's files, so it counts only once it has a copy. That copy kept to `replication.transfer-rate`, though no write could land without it.

**Fix.** A copy that its range needs for a majority does not wait for the rate, whatever made it necessary.

**What still waits.** Writes wait for as long as the bytes take, as they would behind a log. Counting the node earlier would confirm writes to
a range that only one running node can serve.

**In a mixed cluster** a sender of 0.7.0 keeps to the rate.

**Tests.** `ParcelTest.aNodeThatWasAwayDuringARestoreSoonCountsForAMajority` and `alsoIfTheOtherStopsBeforeItReturns`.

**Cost.** Such copies may slow other ranges' requests. A node still sends only four at once, and the receiver's governor still paces them.
