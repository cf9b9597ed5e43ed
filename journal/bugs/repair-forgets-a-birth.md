# A repaired successor forgot that it had taken its source's place

**Found by** the tester of repairs, on real processes.

**How it showed.** The survivor had missed a promotion. After `range repair --from`, the former source's timestamps were answered, its rejoin was refused, and the collection held two histories. A source that had come back stayed closed.

**Cause.** The group kept the survivor's branches and fence. The repair took keys from the backups, but not their ledger, and later backups saved the shortened one.

**Fix.** Before its fork, a repair [takes in](../reconciling-a-refounded-group.md) the ledger of the cluster's newest backup. A birth completes its job, ends earlier closings, and gives the source's row. A claim in that collection closes the cluster before any range is made.

**Cost.** The manifests are read twice more. `declare-successor` must be repeated.

**Tests.** `RefoundingTest`: `aSuccessorLearnsItsBirthFromItsBackups`, `aSuccessorLearnsItsSourceFromItsNodes` and `aSourceThatHasComeBackServesWithoutBeingReopened`. `ClosedClusterInRepairTest`.
