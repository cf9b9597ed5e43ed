# The repair of a standby is always refused

**Found by** a tester of `range repair`, on real processes of 0.7.0.

**How it showed.** A standby lost two nodes of three, and its job was cancelled, as the manual says. Every form of `range repair`
was still refused. No data was lost.

**Cause.** A new range always opened the gate of `init --restore`. So the repair had to refuse every cluster that might not have been restored.

**Fix.** Once the last restore is cancelled or has failed, the new ranges keep the gate shut, and `init --restore` can run again. The first try
left the standby's rows behind: `RevivedRestores` took "no backup" for one as of time 0, and ended the job as `unknown`.

**In a mixed cluster** it is still refused, since a builder of 0.7.0 would open the gate.

**Test.** `RestoredClusterInRepairTest.aStandbyThatLostAMajorityIsRepairedOnceItsJobIsCancelled`.

**Cost.** None. The standby loads everything again, as after any cancel.
