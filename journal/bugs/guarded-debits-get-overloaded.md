# Guarded debits of low balances get `OVERLOADED`

**Found by** a tester of [the lines for keys](../waiting-for-keys.md), on real processes.

**How it shows.** 900 connections each send one transfer with `IFATLEAST` at a time, between six accounts of 100. In two runs, 5% and 15%
got `OVERLOADED`. So did 6 of 49 writes of other keys in those ranges. A few of 870 connections' increments got it beside 30 that set the same keys.

**Cause,** by the code. Increments have no line, since they share their keys. But a debit waits if the balance does not cover all that are
pending, and any increment waits for a put. Those waiters fill their gateway's window, [as `MSET`s did](contended-msets-get-overloaded.md).

**Fix.** Gateways and coordinators give transactions on busy keys [a window of their own](../waiting-for-keys.md#shared-keys). Two kinds of line were tried first.

**In a mixed cluster** nodes of 0.7.0 still refuse. No entry or message changes.

**Cost.** In a true overload such transactions wait, unless their node refuses them.

**Test.** `ContendedTransactionsTest.manyTransfersThatCannotShareTheirKeysGetNoError`.
