# A damaged leader never made way for a draining node, so its range was never mended

**Found by** the simulator: `cluster` seeds 854 at 1f11e7ae and 4612 at 0d2a7b23.

**How it showed.** A range's leader had a damaged segment, one voter and a learner had no data, and the only sound replica was on a node that was
being drained. The range stayed short of replicas for good.

**Cause.** Only a leader sends copies. One that met damage in a copy offered its lease only to nodes that take leases, and a draining one takes none.

**Fix.** It abdicates, as a leader that cannot serve already does, and so also accepts an heir that refuses leases.

**Test.** `AbandonedCopyTest.aSenderThatMeetsDamageAlsoMakesWayForANodeThatIsDraining`.
