# A standby that could still go back ran its source's tiers

**Found by** a model that read for ways round the upgrade's features. It was never released.

**Cause.** `schedule create` and `schedule alter` refuse tiers, copies and drills until the upgrade is final. But a schedule also comes with a restore. A promoted standby
that was not yet finalized resumed it whole. A leader of 0.7.1 would then have dropped those options from the row, and pruned the fulls that the tiers had kept.

**Fix.** `schedule resume` refuses such a schedule until `upgrade finalize`, or until `schedule alter` has removed the options.

**Left.** A standby that runs 0.7.1 when it is promoted inherits the schedule without them. The manual says to upgrade standbys before the source is finalized.

**Test.** `SchedulePolicyTest.aClusterThatCanStillGoBackResumesNoInheritedTiers`.
