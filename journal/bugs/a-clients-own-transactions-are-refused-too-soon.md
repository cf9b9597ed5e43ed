# A client's own transactions were refused though they could end in time

**Found by** [the fault test](../last-check-of-0.7.0.md#a-java-client-was-refused).

**Cause.** A client's transactions on one key go one after another, so on slow nodes they fall behind. `TransactionBacklog`
refused them once the backlog would take 5 s of their 20. `NodeWindow` also took their wait for a node's.

**Fix.** The backlog may take half of the timeout, and a window counts only the wait since a write's keys were free.

**Test.** `OverloadTest.transactionsThatFallBehindButCanEndInTimeAreNotRefused`.

**An option that failed.** Three quarters of the timeout. The fault test ran `kill-all` and `overload` on four cores that builds also
used. It failed: the client still fell that far behind, and in the flood 43 of its writes got `UNKNOWN` or `UNAVAILABLE`. Its
incrementals also outlasted the retention, and the run was stopped.

**That was not enough.** In a default run on four busy cores, that client still fell 11 s behind and had 760 refusals. It passed on five cores, and on three it had
351 refusals during a drain.

**The second fix.** Writes of an anchor's keys [follow a transaction in flight](../following-a-transaction.md). On three cores, where a Redis put took 90 ms, that client's
median put fell from over 4 s to about 120 ms, and it had no refusal. That run failed all the same: its incrementals outlasted the retention, as they had before the fix,
so the checker could not place most writes. Both default runs on four busy cores passed, and so did one of `overload` alone on five.

**In a mixed cluster** it needs a new client and a new leader. Otherwise transactions go one at a time, as before.

**Tests.** `FarTransactionTest.aClientThatNeverWaitsKeepsUpOnSlowNodes`, and the simulator's `pipelines`. With a planted error, a follower that records its false vote, 2 of 30 seeds failed.

**Left.** A client that stays faster than one round of the log for each transaction of a key is overloading it, and is refused in the end.
