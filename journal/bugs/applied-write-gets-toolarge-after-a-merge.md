# An applied write got `TOOLARGE` after a merge

**Found by** a tester of splits and merges, on real processes.

**How it showed.** A transaction gave lifetimes to five values of 3.5 MiB in two ranges. Its answer was lost, the ranges merged, and the retry got `TOOLARGE`, which says that nothing was written.

**Cause.** The reply to a retry is worked out from history. That held the whole write to one range's limit on rewritten bytes, where each part had had its own.

**Fix.** `WriteEvaluator.replyOf` takes a write across groups one key at a time. Whatever still fails behind a receipt is `UNKNOWN`. Lifting the limit instead would have held all parts' values in memory at once.
No entry is applied differently. In a mixed cluster, a leader of 0.7.0 still gives the false answer.

**Test.** `TransactionTest.aRetryAfterAMergeGetsItsResultsThoughOneRangeCouldNotHaveRewrittenSoMuch`.

**Cost.** None outside such retries.
