# The way back deleted backups that the successor had spared

**Found by** reading pruning beside switchovers. No release had it.

**How it showed.** A successor got a new schedule with a short `--keep`, so the former cluster's backups stayed, as the manual says. After a switchover back, the first pruning deleted them all.
The same went for backups with writes that a failover had dropped, also in a copy.

**Cause.** [The rules](inherited-schedule-prunes-what-the-successor-lacks.md) judged whole clusters, and never the owner. A cluster that comes back is both the owner and a former one.

**Fix.** They judge each *tenure*: one turn of a cluster as the source, from a birth in the ledger to its next. The ledger remembers 32 branches, and older tenures count as one.

**A second way.** A former source whose standby job was cancelled, and which was loaded anew, kept its old schedule. A switchover then resumed that, with its outdated `--keep`. Any closed cluster now takes the altered schedule, as one that rejoins does.

**Tests.** `InheritedPruningTest.norByWayOfASwitchoverBackToTheirCluster`, `BorrowedFullTest.suchWritesStayInBothPlacesOnceTheirClusterHasComeBack`, `SwitchoverTest.aFormerSourceThatWasLoadedAnew...` and the `borrow` scenario.
