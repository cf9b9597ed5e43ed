# A kill seconds after a rebooted node was whole stopped ranges

**Found by** the tester who checked the project's record, in 0.5.0.

**How it showed.** In three of five runs, ranges had no leader until the killed node came back.

**Cause.** A rebooted node's votes are in doubt until each log has caught up with a leader. The status counted its
replicas as soon as it reported.

**Fix.** Under [one rule for which replicas count](hung-disk-counts-as-whole-for-ever.md), a leader vouches for a
follower only once an answer shows that its doubt is over.

**Tests.** `FitnessTest.onceARebootedNodeIsWholeAnotherMayDie`, `WholeCheck`.

**Cost.** A rolling reboot waits longer for each node.
