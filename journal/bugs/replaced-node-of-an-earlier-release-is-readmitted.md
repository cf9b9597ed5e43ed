# A replaced node of an earlier release was readmitted, and crashed

**Found by** a tester of upgrades, on real processes.

**How it showed.** The last node of an upgrade started without its volume, so the upgrade ended without it. Put back on the old release, it evicted its successor, and crashed at the first copy.

**Cause.** Only a join checked the release. A replaced node comes back through its report.

**Fix.** `Upgrade.admit` judges both. Without a leader, `MovedPeers` dials no node that is older than the cluster's release.

**Test.** `RemovalTest.aReplacedNodeThatMissedTheUpgradeIsTakenBackOnlyOnTheNewRelease`.

**Cost.** Such a node logs the refusal until it is upgraded.
