# `/readyz` stayed ready on a node whose disk hung

**Found by** the tester of membership, disks and clocks, in 0.5.0.

**How it showed.** The node had lost its leases and `status` named it, but a load balancer's probe still got 200.

**Cause.** Readiness was about the start, the stop and missing peers only.

**Fix.** It also asks what makes a node give its leases up: a sync of the log that has taken two seconds, or a batch of the store's
that has taken five. The node still counts as serving for the command line, so `status` can be asked through it.

**Tests.** `FitnessTest.aNodeWithAHungDiskIsNotReady` and `SiteTest.aNodeWhoseDiskHangsIsNotReady`.

**Cost.** A node whose disk is that slow drops out of a load balancer until it has caught up.
