# One cut link gave errors to the clients of two nodes

**Found by** the tester of the record, in 0.5.0.

**How it showed.** With only the link between two nodes cut, Redis commands and operators' calls to either failed if the other led
the range or the metadata group.

**Cause.** Each kept its leases through the third node, and a node passes requests only straight to the leaseholder.

**Fix.** A node that has missed a peer for 2 s asks it, through a third node, whom it misses. If each misses the other, and at most a
third of its peers, both refuse leases as a stopping node does (`CutLinks`). The leases move by the usual handover, so no rule
of leases changed. `status` warns of it.

**Tests.** In `OneNodesTroubleTest`: `aNodeAnswersItsClientsWhileOnlyItsLinkToALeaderIsCut`, `leasesSpreadAgainOnceTheLinkIsBack`
and `leasesStayWhileAPeerIsCutOffFromAll`.

**Cost.** During the cut the two nodes lead nothing and get no new replicas. On three nodes, one leads everything.

**Beside dead nodes.** Dead peers at first counted against the third, so on five nodes one death hid a cut. A peer that no go-between
reaches either no longer counts (`alsoWhileItMissesHalfOfItsPeers`). A node of 0.7.0 still counts it.

**What that left.** A cut was noticed only between nodes that share a range. Nor was it acted on if either missed over a third of its live peers, as when two zones lose each other.
[Relays](../relays.md) now pass such requests through a third node (`BadLinksTest`), and `CutLinks` has become one symptom of [the judge](../who-may-lead.md).

**A bug of that fix.** When a partition healed, the other side's nodes still counted as dead, so the first one that a go-between reached looked like a cut link, and leases moved.
`WriteOrderTest.inAPartitionOnlyTheMinorityWaitsAndOnlyUntilItHeals` showed it. A peer that could not be reached at all now gets the two seconds of patience anew.
