# A node that is cut off keeps withdrawn rights

**Found by** the authors of named users. It was a documented limit of 0.7.0.

**How it showed.** Two nodes that were cut off with a range's majority served a revoked user for as long as the cut lasted, also after a restart.

**Cause.** A node went by its last settings until it heard of newer ones.

**Fix.** [Rights are a lease](../rights-as-a-lease.md) of 15 s, which only the metadata leader renews.

**A mixed cluster.** Nodes of 0.7.0 keep the bug. Upgraded ones ask no voter to reach the leader for them until every node runs 0.7.1.

**Tests.** `UsersTest`, above all `aRevocationThatMostNodesLackBindsThemWithin15Seconds`; the simulator's `rights` scenario; `python3 -m faults.users`.

A run of 200 seeds once timed out, and kept this fix out for a while. The same seeds on the same commit pass, in 1.7 CPU-seconds each. No seed hangs.

`withoutAMetadataLeaderARevocationIsLearntFromAPeer` expected `NOPERM` without a leader. Such a refusal [needs current rights](cut-off-node-answers-noperm-to-a-new-user.md), so its
successor expects `UNAVAILABLE`, and `NOPERM` once the group is back. Another shows that a node learns of a revocation through a voter.

**Cost.** Named users get `UNAVAILABLE` after 15 s without a metadata leader. In 0.7.0 they were served.

**Two fixes failed.** The first let half of the nodes renew each other's leases. A tester cut two of four real nodes off, and added a fifth to the others:
`user revoke` succeeded, but the two still took the user's writes 40 s later. The second named the nodes to count, and ended such renewals after an hour.
It served a revoked user for that hour, which the `rights` scenario shows in 9 of 60 seeds.
