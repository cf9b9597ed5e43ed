# Many large multi-gets are refused during a failover

**Found by** the tester of the fixes to the guards, before 0.6.0 was released.

**How it showed.** On heaps of 1 GB, 32 connections each read 100 values of 10 KB twice a second. When one node of three was
frozen, some got `OVERLOADED`. 0.5.0 gave no error, but could run out of heap.

**Cause.** A multi-get that found no room for the rows that it holds while it waits was refused for good.

**Fix.** It drops its rows, waits for its slowest range, and reads again. Such reads go one after another
(`Rereads`), since a failover releases them all at once. One that has found no room in a tenth of the timeout is refused.
The same load then gave no error.

**A fix that was not enough.** With two repeats at most, four connections that each read 12 MB on a healthy cluster still had 7 of
200 commands refused, down from 68. New reads kept taking the room.

**Tests.** `WaitingReadsTest`.

**Cost.** A multi-get without room reads its keys several times, and its refusal comes 2 s later.
