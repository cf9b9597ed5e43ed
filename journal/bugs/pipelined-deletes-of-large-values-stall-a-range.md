# Pipelined deletes of large values stalled a healthy range

**Found by** the fourth tester of clients, in 0.5.0 and before 0.6.0 was released.

**How it showed.** One connection pipelined `DEL` for 2,000 values of 250 KB, on heaps of 1 GiB. That took 20 s, 435 commands failed, and another client waited 5 s.
Twenty at a time took 2.4 s.

**Cause.** A parked range reads the keys of all its waiting writes. Once their values outgrew the budget, it dropped them all, applied one write, and began again.

**Fix.** The range goes on with what was read, and parks again at the first write that lacks a key. After a fetch that found no room it reads one key at a time, until one fits whole.

**Tests.** `ColdKeysTest.aBacklogWhoseValuesOutgrowTheRoomReadsEachAboutOnce`. Without the fix, its 60 writes take over 800 reads.

**Cost.** While that budget is short, a range's cold reads do not overlap.
