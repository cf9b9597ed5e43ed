# A node that loses only large packets keeps its leases

**Found by** the tester of old leads.

**How it showed.** One node of three lost its packets of over 1,500 bytes, as behind a switch port with the wrong MTU. The ranges that it
led fell from about 370 writes in 20 s to ten at most, and the other nodes' clients got `UNKNOWN` or `UNAVAILABLE`. No answer was wrong.

**Cause, by reading.** `PeerLink` opens a silent link anew, and greetings, heartbeats and votes are small. So the node stays live, and keeps or
wins back its leases. `CutLinks` sees only peers that are wholly silent, and `Leadership.tick` does not resign when nothing commits.

**Rejected.** A leader that resigned for lack of commits would also do so under overload or with slow disks.

**Fix.** When a link stalls between nodes that hear each other, both send each peer a small probe, and then one of 16 KiB (`LargePackets`).
A node that twice loses only the large ones, to most peers and at least two, resigns its leases and refuses new ones. `status` names it.
It probes again after 20 s. Without that rest, its warning did not reach `status`.

**A mixed cluster** does not probe until all nodes are upgraded.

**Test.** `BadLinksTest.aRangeTakesWritesWhileItsLeaseholderLosesLargePackets`. In one run of three real processes on busy cores, only the
faulty node blamed itself, and writes resumed after about 12 s.

**Cost.** A lost probe blocks the connection for calls between two nodes until it is opened anew.

**Since then** the probes (`LinkProbes`) only feed [the judge](../who-may-lead.md). It takes one link that loses large packets for a cut one, so both ends give their leases away
(`BadLinksTest.aNodesWritesResumeWhileOnlyItsLinkToTheLeaseholderLosesLargePackets`).

**Left.** The faulty node still passes its own clients' writes on. A large one never arrives, and holds up the small ones
that share its connection, until they end as `UNKNOWN`. `BadLinksTest.aSmallWriteThroughANodeThatLosesLargePacketsIsNotLostWithALargeOne` is expected to fail. No fix was tried.

`bench/large-packets` shows that on real nodes. In two runs of 90 s, all writes through the other two nodes took under 2 s once the leases had moved, which took about 10 s.
Small writes through the faulty node were as quick with one client for each size, and mostly failed with three.

In the first run above, 2 of the next 1,081 writes had no answer within 2 s. This may be why, but that run does not say which node they went through.

**A second fix.** The node resigned only while a majority of the others were caught up. If a small entry had reached just one follower before the large one stalled both links,
it never did. A change of timing showed that. Resigning regardless was not enough: the node stood again after 1.9 s and won with the longest log, which stalled the link to one follower for 2 s,
so that the two never heard of a resignation at the same time. It now resigns if a majority of the others are alive, and stands 2 s later than it otherwise would. A node that is short of CPU does the same.
