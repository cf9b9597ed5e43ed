# An earlier coordinator dropped two guards from a backup's plan

**Found by** reading, before 0.6.0 was released.

**How it showed.** In tests of a cluster in mid-upgrade, a paused full's row was rewritten as 0.5.0 writes it. A stray collection
under the mount point then failed the job as deleted. And a full that began beside a node of 0.4.0, and ended after the
upgrade, was not marked as one that may lack keys. Nor was one that 0.4.0 itself had planned.

**Cause.** A coordinator reads a row into its own record and writes all of it back, so it loses the fields that it does not know.

**Fix.** Until every node runs 0.6.0, `PlanAdditions` copies both fields to a table that earlier releases never write, and each
new term puts them back. A term that starts while a node may run 0.4.0 also marks every backup that is under way.

**Tests.** `BackupsInAnUpgradeTest`: `aBackupKnowsItsCollectionThoughAnEarlierCoordinatorRewroteItsJob` and the two `alsoIf` tests.

**Cost.** A small row for each backup during an upgrade. The first term after it deletes them.

**Left.** While an earlier release coordinates, it has neither guard, and a job that it planned has no collection's id.
No later release can change what that coordinator does. It takes a node of 0.5.0 or earlier, so an upgrade from 0.6.0 or 0.7.0 has both guards throughout.
