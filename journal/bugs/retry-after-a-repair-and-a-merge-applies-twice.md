# A retry after a repair and a merge was applied twice

**Found by** a tester of the core, on five real nodes.

**How it showed.** A transaction added 1 to keys of two neighbouring ranges, and its answer was lost. A repair lost the anchor's part with the receipt, and the ranges were
merged within the client's timeout. The retry was acknowledged, and the key of the healthy range had grown by 2.

**Cause.** Only a transaction's coordinator refused attempts from before a repair. After the merge the write lay in one range, and needed no coordinator.

**Fix.** An attempt over several groups that was first sent before its anchor's repair goes to the coordinator wherever its keys lie. Its client gets `UNKNOWN`.
A write of one group was always in one range, so it and its receipt were lost or kept together.

**The first fix left a gap**, which its tester showed on five real nodes, for 16 of 24 writes. An attempt that reached a new leader before its lease went to no coordinator.
It waited for the lease in the ordinary way, and was logged. That way now checks too, just before it logs, and sends the attempt back. Fast elections hid the gap, since a
client sends only to a leader that it knows of: it took a voter that ran in bursts.

**In a mixed cluster** no entry changes, and the anchor's leader decides.

**Test.** `ReshapedInRepairTest.aTransactionThatWasCutIsNotAppliedAgainAfterAMerge`, with a case that fails without each fix.

**Cost.** A write over several groups of one range that is retried across that range's repair gets `UNKNOWN`, even if it was never a transaction. Each such write
looks through its range's fences twice, which was not timed.
