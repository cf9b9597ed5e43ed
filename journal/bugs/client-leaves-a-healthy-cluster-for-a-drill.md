# A client left its healthy cluster for a drill

**Found by** the tester of suspicions about clients, in 0.5.0.

**How it showed.** A retired machine from the clients' address list served as the spare for a restore drill. Clients that
follow restores moved there, read old values, and wrote where production never saw it.

**Cause.** The client moved on the word of any one stranger, and never asked whether its own cluster was there.

**Fix.** It first calls every address that it knows, and stays if any node of its own cluster answers within three seconds.
One node is enough, even without a majority: the runbooks stop the old nodes first, and a failover must not look like a disaster.

**Test.** `DisasterTest.aClientDoesNotLeaveItsClusterForADrill`.

**Cost.** Following takes up to three seconds longer where the old machines are silent.

**Still open: no fix keeps the promise to follow.** Take two runs. In one, production has burnt down and an operator restores it.
In the other, production is cut off from the client and the new nodes, and an operator types the same commands as a drill.
The client and the restored cluster receive the same messages in both, so the client moves in both or in neither. The
collection does not tell them apart either: production need not be writing backups, and a restore may use a copy.

Only the operator knows which it is. Following only after a further command, such as the take-over of the schedules, would
strand the clients of everyone who keeps to the runbook of 0.5.0, or has no schedule.
`DisasterTest.aClientThatIsCutOffFromItsClusterDoesNotLeaveItForADrill` has it as a known issue.
