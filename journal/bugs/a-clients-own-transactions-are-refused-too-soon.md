# A client's own transactions were refused though they could end in time

**Partly open.** **Found by** [the fault test](../last-check-of-0.7.0.md#a-java-client-was-refused).

**Cause.** A client's transactions on one key go one after another, so on slow nodes they fall behind. `TransactionBacklog`
refused them once the backlog would take 5 s of their 20. `NodeWindow` also took their wait for a node's.

**Fix.** The backlog may take half of the timeout, and a window counts only the wait since a write's keys were free.

**Test.** `OverloadTest.transactionsThatFallBehindButCanEndInTimeAreNotRefused`.

**An option that failed.** Three quarters of the timeout. The fault test ran `kill-all` and `overload` on four cores that builds also
used. It failed: the client still fell that far behind, and in the flood 43 of its writes got `UNKNOWN` or `UNAVAILABLE`. Its
incrementals also outlasted the retention, and the run was stopped.

**The fault test still fails.** In the one default run with this fix, on four cores of a busy machine, that client fell 11 s behind
and had 760 refusals. A run before the fix had passed. The two were not made under the same load.

**Left.** A client that stays faster than its keys' round trips must be refused in the end. A cure needs its transactions on one
key in flight together, and so a new protocol.
