# One waiting multi-get made its node refuse reads of healthy ranges

**Found by** the tester of the fixes to the guards, before 0.6.0 was released.

**How it showed.** On a heap of 384 MiB, an `MGET` of 16 MB waited for a range that was down. Meanwhile every `GET` of 5 KB
or more through that node got `OVERLOADED`. On a healthy cluster the `MGET` was sometimes refused itself.

**Cause.** One read may hold more than the budget for waiting reads, or it could never pass on a small heap. All of that was
charged to the budget of replies, and filled it.

**Fix.** A read is charged at most its limit. That still keeps a second large read out.

**Test.** `WaitingReadsTest.oneReadThatIsLargerThanTheBudgetLeavesRoomForRepliesAndSmallReads`.

**Cost.** On heaps under about 1 GiB, part of one read's rows, which are at most 16 MiB, is outside the budgets.
