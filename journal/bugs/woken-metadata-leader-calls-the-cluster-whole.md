# A metadata leader that had been frozen called the cluster whole on old news

**Found by** the simulator: one of 2,000 seeds of `zones`.

**How it showed.** The metadata leader was suspended for three seconds, while most other nodes rebooted. It woke, kept its term, and
called the cluster whole. A node was killed on that word, and the rebooted ones waited for it.

**Cause.** The leader's clock for reports had stood still, so all that it knew seemed fresh. When the rebooted leaseholders did report,
their words were withdrawn, but held for the second that is meant to bridge a lease move.

**Fix.** A leader that finds a gap of 2 s in its reviews, by cluster time, counts a node only once that has written a new report. A
withdrawn word does not vouch for a node that has restarted since it was given.

**Test.** `FitnessTest.nodesThatRebootedWhileTheMetadataLeaderWasSuspendedDoNotCountOnAnOldWord`.

**Cost.** After such a gap, or a jump of cluster time, `status` shows ranges as under-replicated for about two seconds.
