# A cancelled rollback stayed closed while its share hung

**Found by** the tester of restores, in 0.5.0.

**How it showed.** Two `restore --replace` jobs were cancelled on a hung share. Both tenants stayed closed, waiting for memory.

**Cause.** A read that hangs keeps its buffers, and undoing drew on the same budget.

**Fix.** Reading collections leaves room for one lane of undoing.

**Tests.** `HungMemoryTest.rollbacksThatHangCanBeCancelled`.

**Left.** Lanes that hang while they hold values of over 1 MiB can pass their budget, and still take that room.

**Cost.** Restores have 6 MiB less, which is one lane of four on a heap of 512 MiB.
