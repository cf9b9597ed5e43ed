# Many large multi-gets are refused during a failover

**Found by** the tester of the fixes to the guards, before 0.6.0 was released.

**How it showed.** On heaps of 1 GB, 32 connections each read 100 values of 10 KB twice a second. When one node of three was
frozen, some got `OVERLOADED`. 0.5.0 gave no error, but could run out of heap.

**Cause.** A multi-get that finds no room for the rows that it holds while it waits is refused for good.

**Fix.** None yet. It could drop its rows and read again once the slow range has answered. That repeats large reads on a node
that is short of memory, so it needs a bound and a trial under load.

**Test.** `WaitingReadsTest.multiGetsOutlastAShortWaitForOneRange`, which is expected to fail.
