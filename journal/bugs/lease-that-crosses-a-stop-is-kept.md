# A lease that crossed the news of a stop was kept

**Found by** the `addresses` scenario, in about one seed of 500.

**How it showed.** A write stalled for 1.0 to 1.1 s at the first stop after `init`.

**Cause.** The balancer was spreading the leases of new ranges, and one reached the stopping node before its sender had heard of the stop. A node that is handed a lease
against its will takes the sender to be unable to serve, and never hands it back. The third voter had not caught up with the split, so the node stopped with the lease.

**Fix.** In the first second of a refusal, the lease may go back. A sender that really cannot serve imposes it again, so that can repeat for a second at most.

**Test.** `HandoverTest.aLeaseThatCrossesTheNewsOfAStopGoesBack`.
