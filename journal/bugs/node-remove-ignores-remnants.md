# `node remove` could remove the node with the last copy of a range

**Found by** the tester of repairs, by reading.

**How it showed.** A node came back after its replica had been replaced, and the range's three nodes were lost. It kept those keys [as a remnant](../remnants.md), but `node remove` shut it out for good.

**Cause.** The command counted only the replicas that the directory lists.

**Fix.** A live node is not removed while any range has no majority. Asking the node for its remnants would be more exact, but a stale replica becomes one only later, and the repair comes first anyway.

**Cost.** A drained node stays until then. A node that is down is still removed on the operator's word.

**Test.** `ReshapedInRepairTest.aNodeThatHasOnlyKeptKeysIsNotRemovedBeforeTheRepair`.
