# `upgrade status` offered a way back that cut the node off

**Found by** the tester of upgrades. A cluster of 0.7.0 with one node down was started on 0.8.0. It was told that any node could go back to 0.7.1, and the one that did was refused by its peers.

**Cause.** The status looked only at the fence. But below the step of 0.7.1 the nodes refuse that release too, since it may still have older peers.

**Fix.** The status has `back_to`, the oldest version that a single node can go back to. Below that step it has none, and the text names the nodes that the step waits for.

**Test.** `UpgradeTest.aClusterThatSkippedAReleaseOffersNoWayBackToSingleNodes`.
