# A damaged node discarded its data beside a useless replica

**Found by** the tester of membership, disks and clocks, in 0.5.0.

**How it showed.** With another node dead, full, hung or still empty, the damaged node set its data aside, and the
ranges lost their majority.

**Cause.** Its turn came when no range was under-replicated, which went by liveness alone. A new metadata leader took
dead nodes for live.

**Fix.** The turn goes by [one rule for which replicas count](hung-disk-counts-as-whole-for-ever.md). Most damage [no
longer costs the whole node](two-bad-blocks-stop-the-whole-cluster.md).

**Tests.** `FitnessTest.aDamagedNodeKeepsItsData*`.

**Cost.** None that is known.
