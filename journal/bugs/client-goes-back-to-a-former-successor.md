# A client that follows restores went back to a former successor

**Found by** the tester of the clients' record, in 0.8.0.

**How it showed.** After the way back, or a failover to the first cluster, that one was silent for 10 s. The client moved to the second, and told its listener that writes were lost. If the second was still open, it confirmed writes on old data.

**Cause.** The second cluster called itself the successor until it became a standby, and the client compared only ids.

**Fix.** A cluster that does not serve names no origin. While it is served, such a client asks for its cluster's birth, and ignores a successor whose fork is earlier. Clients of 0.8.0 get only the first half.

**Tests.** `EarlierClientsTest.aClientThatFollowsRestoresNeverGoesBackToAFormerSuccessor`.

**Cost.** One call every 5 s from each busy client that follows restores.
