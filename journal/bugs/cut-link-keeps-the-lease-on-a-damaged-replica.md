# Beside one cut link, a bad block on the leaseholder stopped its range

**Found by** the second tester of the fixes to the core, before 0.6.0 was released. The fix for
[one cut link](one-cut-link-fails-two-nodes-clients.md) had brought it in.

**How it showed.** Three nodes, with the link between two of them cut. A `SETNX` met a bad block on the third, and no key of the
range could be read or written until the link was back. If only reads met the block, its keys alone were refused. Nothing was lost.

**Cause.** Both ends of a cut refuse leases, and a leader gave its lease to no node that refuses. It stayed alive, so no election followed.

**Fix.** A leader that has stalled, or whose damage a request has met, takes an heir that refuses leases if there is no other.
An heir that was handed a term while it refused leases does not shed that term to the giver, unless it meets damage itself. The
handover is the usual one, and no message changed.

**Rejected.** Shedding only to a member that has applied an entry of this term. That needs no memory, but a replica that only reads
have found damaged applies everything, and would get the lease back.

**Tests.** `LatentDamageTest.aLeaderThatMeetsDamageBesideACutLinkGivesItsLeaseAwayForGood`.

**Cost.** Until the link is back, clients of the cut's other end get errors for that range. An ordinary handover that arrives just as
a node begins to refuse leases is not shed back either; it goes to the third replica, if that takes leases.
