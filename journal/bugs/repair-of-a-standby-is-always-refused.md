# The repair of a standby is always refused

**Open.** **Found by** a tester of `range repair`, on real processes of 0.7.0.

**How it showed.** A standby lost two nodes of three, and its job was cancelled, as the manual says. Every form of `range repair`
was still refused. No data was lost.

**Cause,** from reading the code. `JobsInRepair.requireRestored` refuses every cluster whose first restore has not ended and that
has no backups of its own, even if its job shows that it never opened. No fix has been made.

**Test.** `RestoredClusterInRepairTest.aStandbyThatLostAMajorityIsRepairedOnceItsJobIsCancelled` is expected to fail.
