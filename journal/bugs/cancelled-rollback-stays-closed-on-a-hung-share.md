# A cancelled rollback stayed closed while its share hung

**Found by** the tester of restores, in 0.5.0.

**How it showed.** Two `restore --replace` jobs were cancelled on a hung share. Both tenants stayed closed, waiting for memory.

**Cause.** A read that hangs keeps its buffers, and undoing drew on the same budget.

**Fix.** Undoing has a budget of its own.

**Tests.** `HungMemoryTest.rollbacksThatHangCanBeCancelled`.

**A fix that failed.** At first reading collections only left room for one lane of undoing. The tester of the fixes to the guards
showed that lanes which hang after a value of 4 MB pass their limit, and take that room.

**Cost.** Undoing can hold 2.3% of the heap beside the budgets that the metrics show, and has fewer lanes on a small heap.
