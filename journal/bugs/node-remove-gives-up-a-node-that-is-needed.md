# `node remove` gave up a node that a range needed

**Found by** the tester who followed up leads from reading the core, in 0.5.0.

**How it showed.** A node that was down was removed while another could take no writes. The removed node could not come
back.

**Cause.** The check for a majority counted live nodes.

**Fix.** It goes by [one rule for which replicas count](hung-disk-counts-as-whole-for-ever.md).

**Tests.** `FitnessTest.aDeadNodeIsNotRemovedWhileAnotherIsFull`, and
`rangesWithoutALeaderAreUnavailableAndTheirMissingNodeCannotBeRemoved`.

**Cost.** A removal can be refused during an election, and must then be repeated.
