# A backup that was read from a replica that differs was called complete

**Found by** reading. The tester of leads at the edges then showed that replicas can differ.

**Cause.** Each page was read from one replica, and only the slow background comparison could contradict it.

**Fix.** Another voter reads the same extent and must give the same checksum before the file is reported (`SecondOpinions`). If
none does, the node gives its share up, the extent is read elsewhere, and the range is compared next. Pages are confirmed
while later ones are read and uploaded. It begins once every node runs 0.6.0, and covers rounds and fingerprints too.

**What the first fix broke.** It ran the second readings on two threads of their own, so a node read six pages at once where
the brief allows four, and went on reading for callers that had given up. They now take turns with the node's own pages
in its slots (`SecondReadings`), and end after the caller's ten seconds. It also made
[a backup wait beside damage](backup-waits-beside-a-damaged-and-a-dead-replica.md).

**Tests.** `ReplicaAuditTest.noExportTakesAPageFromAReplicaThatDiffers`, `AdmissionTest.secondReadings*`, and
`ArchitectureTest.onlyAPermitReadsAnExportPage`, which had been given an exception.

**Cost.** A backup reads everything twice, and both readings share the slots. It needs two replicas that can reach each
other. The second reading is not charged to `export.rate`: that would double the time of every backup that the rate holds,
and break deadlines that were set by it. The first reading paces it.

**Still open.** Clients' reads come from one replica, so one that differs answers until the comparison finds it. No check on
that node can tell, since its checksums are good. Only a second replica's answer to every read could, which would give up
leases' purpose and double all reads. The one known cause of a difference is
[fixed](restart-drops-a-receipt-and-a-retry-applies-twice.md), and all ranges are compared after the upgrade.
