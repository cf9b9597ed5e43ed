# One stall of the metadata leader froze the cluster's metrics for up to 15 s

**Found by** the fault test, in a rolling upgrade from 0.6.0. Version 0.6.0 has the bug too.

**How it showed.** `status` called the cluster whole after a node's loss, while `/metrics` went on showing 21 ranges short. It works the other way too:
metrics and the console could call a cluster whole for 15 s after it was not. The manual says that they are a few seconds old.

**Cause.** The leader shares its figures for twenty times as long as they took to compute. That time included every wait, and waits are longest during a failure.
On an idle node, a `SIGSTOP` of 0.6 s during one scrape hid the next split for 11.5 to 11.7 s, in seven tries of eight.

**Wrong guess.** We first blamed the test, which gives the metrics only 2 s to agree with `status`. That check is unchanged.

**Fix.** The cost is the shortest of the last 16 computations. A huge cluster makes all of them slow, and a stall only some.

**Test.** `RecentTest.aStallWhileTheFiguresAreReadDoesNotKeepThemForLonger`.
