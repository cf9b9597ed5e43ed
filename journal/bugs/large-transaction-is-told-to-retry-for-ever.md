# A large transaction was told to retry for ever

**Found by** the fix of [an earlier bug](expiring-large-values-across-ranges-kills-every-node.md), which left it as a known issue.

**How it showed.** A transaction across ranges that rewrote over 2% of the heap got `OVERLOADED` every time.

**Cause.** Its first part filled the budget, which then refused its second.

**Fix.** A try's own holds do not keep it out. Beyond the budget it may hold 24 MiB on a node, and more than that gets `TOOLARGE`.

**A mixed cluster.** A leader of 0.7.0 still tells it to retry.

**Test.** `TransactionTest.oneThatRewritesMoreThanTheBudgetIsNotToldToRetry` and `oneThatWouldHoldMoreThanAnyMayIsTooLarge`.

**Cost.** Each range counts bytes for each try.
