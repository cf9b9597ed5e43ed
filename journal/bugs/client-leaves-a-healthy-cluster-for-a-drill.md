# A client left its healthy cluster for a drill

**Found by** the tester of suspicions about clients, in 0.5.0.

**How it showed.** A retired machine from the clients' address list served as the spare for a restore drill. Clients that
follow restores moved there, read old values, and wrote where production never saw it.

**Cause.** The client moved on the word of any one stranger, and never asked whether its own cluster was there.

**Fix.** It first calls every address that it knows, and stays if any node of its own cluster answers within three seconds.
One node is enough, even without a majority: the runbooks stop the old nodes first, and a failover must not look like a disaster.

**Test.** `DisasterTest.aClientDoesNotLeaveItsClusterForADrill`.

**Cost.** Following takes up to three seconds longer where the old machines are silent.

**Left.** A client that reaches a drill and none of its own nodes cannot tell that from a disaster.
