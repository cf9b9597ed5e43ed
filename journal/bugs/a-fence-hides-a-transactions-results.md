# A restore's fence hid a transaction's results

**What happened.** Transfers beside `restore --replace` of their accounts got `UNKNOWN`, with no fault. A transaction that had prepared before the fence committed after it.
Its sums are read as of its timestamp, and the fence refused reads from its own stamp on.

**How it was found.** By a model tester, on real processes. The simulator's clients do not write restored keys, and the test of this race did not look at the answer.

**The fix.** A fence that meets holds stops new requests at once, but hides the past only from the entry that finds no holds. Its job has changed nothing before that.
`TransactionTest.aRestoreHearsOfItsFenceOnlyOnceEarlierTransactionsHaveEnded` now checks both.

**Found with it.** If steps failed in two ranges, the error was the anchor's or the last vote's, and not the first step's. Parts now vote with every step's result, and
the coordinator picks the first failure.
