# `local start` failed after a `node remove`

**Found by** a tester of membership, on real processes.

**How it showed.** The command exited with 1 each time, though the other nodes served.

**Cause.** It took every exit of a node for a failure.

**Fix.** A node that exits as removed is left out of the wait, and of the addresses that are printed.

**Test.** `LocalClusterTest.aClusterGrowsAndANodeLeaves`.

**Cost.** The removed node is still launched, and exits at once.
