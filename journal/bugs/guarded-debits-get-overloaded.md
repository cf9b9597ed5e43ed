# Guarded debits of low balances get `OVERLOADED`

**Open.**

**Found by** a tester of [the lines for keys](../waiting-for-keys.md), on real processes.

**How it shows.** 900 connections each send one transfer with `IFATLEAST` at a time, between six accounts of 100. In two runs, 5% and 15%
got `OVERLOADED`. So did 6 of 49 writes of other keys in those ranges. A few of 870 connections' increments got it beside 30 that set the same keys.

**Cause,** by the code. Increments have no line, since they share their keys. But a debit waits if the balance does not cover all that are
pending, and any increment waits for a put. Those waiters fill their gateway's window, [as `MSET`s did](contended-msets-get-overloaded.md).

**Not tried.** A line for increments would also hold back those that could share a busy key. Its width needs measuring.

**Test.** `ContendedTransactionsTest.manyGuardedDebitsOfLowBalancesGetNoError` is expected to fail.
