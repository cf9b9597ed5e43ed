# One cut link stopped all backup jobs

**Found by** the tester of the record, in 0.5.0.

**How it showed.** With the link between the metadata leader and one leaseholder cut, `backup create` stayed at 0%.

**Cause.** "Now" needed a direct answer from each leaseholder, and the leaseholder kept its leases through the third node.

**Fix.** A node that does not answer is also asked through one that has. The answer is still made after the question, by a node
that holds the lease.

**Tests.** `OneNodesTroubleTest.aBackupCompletesWhileTheCoordinatorCannotReachALeaseholder`.

**Wrong guesses.** The first test gave its command to the node at the other end of the cut, which cannot reach the metadata
leader at all.

The errors of the two nodes' own clients were [another bug](one-cut-link-fails-two-nodes-clients.md).

**Cost.** During such a cut, "now" takes up to two seconds longer.
