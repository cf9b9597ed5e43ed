# A scan ended early after its client had followed a restore

**Found by** the tester of suspicions about clients, in 0.5.0.

**How it showed.** The second page of a scan, at the first page's timestamp, was empty and final.

**Cause.** The timestamp was the old cluster's. The new one had been empty at that time, and said so.

**Fix.** A client that has moved refuses, with `TOOOLD`, every timestamp up to the highest that it was given before: in
scans, gets, multi-gets and `UnchangedSince`. A request also stays with the cluster for which it was made.

**Test.** `DisasterTest.aClientThatHasFollowedRefusesTheTimestampsOfItsFormerCluster`.

**Cost.** If the new cluster's clock is behind the old one's, its own timestamps are refused too until it has caught up.
