# `upgrade hold` is lost with one node's disk

**Found by** the tester of upgrades.

**How it shows.** The hold is given after the first node's upgrade, while the metadata leader runs 0.7.1. A second node is upgraded, and the first loses its disk. Once the last is upgraded, the day's count to finalizing begins.

**Likely cause.** `UpgradeDesk.hold` saves the hold only on the node that was called, and only an upgraded metadata leader copies it.

**Open.** Have upgraded nodes take the hold from each other.

**Test.** None. A simulated node of 0.7.1 runs today's `Upgrade`, and so copies the hold.
