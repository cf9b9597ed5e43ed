# The largest reply was refused for its own size

**Found by** a tester, on real processes.

**How it showed.** On an idle node with 384 MiB of heap, an `MGET` of 16 MiB always got `OVERLOADED`. One of 15 MiB passed.

**Cause.** A read keeps its rows charged to the budget for replies until its frame has been queued. The queue draws on the same budget, which those rows had filled.

**Fix.** Before it answers, a read gives back what it holds beyond three quarters of the budget.

**Test.** `SmallHeapTest`. The simulator's connections have no such queue.

**Cost.** On heaps under 540 MiB, part of the largest replies is outside the budgets while they are encoded.
