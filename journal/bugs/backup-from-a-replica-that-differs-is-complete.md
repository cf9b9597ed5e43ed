# A backup that was read from a replica that differs was called complete

**Found by** reading. The tester of leads at the edges then showed that replicas can differ.

**Cause.** Each page was read from one replica, and only the slow background comparison could contradict it.

**Fix.** Another voter reads the same extent and must give the same checksum before the file is reported (`SecondOpinions`). If
none does, the node gives its share up, the extent is read elsewhere, and the range is compared next. Pages are confirmed
while later ones are read and uploaded. It begins once every node runs 0.6.0, and covers rounds and fingerprints too.

**Test.** `ReplicaAuditTest.noExportTakesAPageFromAReplicaThatDiffers`.

**Cost.** A backup reads everything twice. The second reading runs on two background threads of the other node, at the
first one's pace, outside that node's `export.slots` and `export.rate`. It needs two replicas that can reach each other. Its
effect on latency was not measured. Clients' reads still come from one replica.
