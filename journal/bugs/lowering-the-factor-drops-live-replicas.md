# A lower factor dropped live replicas, and kept the node that was down

**Found by** the tester who followed up leads from reading the edges, in 0.5.0.

**How it showed.** Going from five to three with a node down left ranges with two working replicas.

**Cause.** Repairs chose whom to keep by copysets and zones, among all voters that were not yet called dead.

**Fix.** A range shrinks only while its leaseholder answers for it, and keeps the voters that count first.

**Tests.** `FitnessTest.aLowerFactorDropsTheNodeThatIsDown`.

**Cost.** None that is known.
