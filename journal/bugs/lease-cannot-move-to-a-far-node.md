# A lease could not be moved to a far node

**Found by** a study of 0.7.1 with one zone 70 ms away.

**How it showed.** `range move-lease` to that zone's node failed after 30 s, though the node was well and idle.

**Cause.** A handover's trial allowed 50 ms, and four times what the leader took to apply the entry. The leader commits with its nearest follower, so that said nothing of the heir's distance.

**Fix.** The trial allows four of the heir's round trips, if those are longer. They are the quickest of the last three heartbeats, so a backlog does not pass for distance.
A trial still ends after a second, so an heir that is over about 300 ms away gets a lease only from a node that must go.

**Test.** `OutliersTest.aFarZoneLeadsNothingUnlessAnOperatorSaysSoAndStillGetsReplicas`.
