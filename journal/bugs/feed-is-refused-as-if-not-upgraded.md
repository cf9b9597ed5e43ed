# A feed is told to finish an upgrade that is finished

**Found by** `feed` seed 122017 on 6ea259c3.

**How it shows.** A feed that had been getting pages fails with `ERR`: "the change feed needs every node to run this release; finish
the upgrade first". That error is not retried.

**Cause.** `ChangeFeed.startOf` asks its own node whether the cluster is upgraded. A node that starts has only its saved view until it
hears from the metadata leader, and it answers feeds before that. If the view is from before the end of the upgrade, it refuses them.
In the seed, node 1 was killed two seconds after the last node's upgrade, and the feed reached it as it started again.

**Fix.** Such a node answers `UNAVAILABLE` until it has heard from the leader, so the client asks another. A node of 0.7.0 answers as before.

**Test.** `UpgradeGateTest.aNodeThatMissedTheEndOfTheUpgradeDoesNotTellAFeedToFinishIt`.
