# A damaged replica of an idle range was never mended

**Found by** the simulator, in 2 of the first 150 seeds that damaged segments. Version 0.6.0 has it too.

**How it showed.** A range changed its leader four times a second, for as long as the run lasted. `status` never called the cluster
whole, and the range stayed one loss away from its last sound replica.

**Cause.** A damaged leader gives its lease away, since only a follower can be copied again. That left its node with the fewest
leases, so placement moved the lease back. An idle range gets no rest between moves, so the lease returned before the replica
had asked for a copy.

**Fix.** Placement gives a lease only to a voter that counts towards its range's majority, which a damaged one does not.

**Tests.** `DamagedReplicaTest`, and seeds with `bench/bugs/lease-returns-to-damage.patch`.

**Cost.** None that is known.
