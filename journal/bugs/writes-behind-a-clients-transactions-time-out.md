# Writes behind a client's own transactions timed out in an overload

**Found by** the fault test's `overload`, on six busy cores.

**How it showed.** The Java client that runs beside the flood got `UNAVAILABLE` and `UNKNOWN` after 20 s. Redis clients' writes of the same
keys took 1 to 3 s meanwhile.

**Cause.** That client starts about 22 transactions a second on a few keys, and each must wait for the earlier writes of its keys. In the flood two or
three ended a second. A client refuses work only when a node's window is behind, and none was: each node answered the one write that it had.
So the backlog grew until every write was sent just before its timeout, or never.

**Fix.** `TransactionBacklog` measures the pace of the transactions that had to wait. See [the options and runs](../overload.md#a-clients-own-transactions).

**Tests.** `OverloadTest.writesBehindSlowTransactionsAreRefusedEarlyAndNoneTimesOut`, and the three after it.

**A wrong guess.** The first failures all had three range loops, so we looked for budgets that each loop has for itself. One loop has the same backlog.
