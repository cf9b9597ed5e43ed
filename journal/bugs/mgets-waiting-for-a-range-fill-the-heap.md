# Multi-gets that waited for one range killed a healthy node

**Found by** the testers of clients and stress, in 0.5.0.

**How it showed.** While one range had no majority, `MGET`s that named one of its keys ran a node out of heap.

**Cause.** Each kept the values from its other ranges outside every budget. Scans did the same, and so did answers that
waited for cluster time.

**Fix.** All three draw from the budget of replies. Without room, a multi-get drops its rows and ends in `OVERLOADED`, a scan
ends its page early, and a waiting answer is refused. None waits for memory, since it holds some. A round that is kept only
for comparison drops its values.

**Tests.** `WaitingReadsTest` and `CommitWaitTest`.

**Cost.** An update of a shared counter for reads that hold over 2 KiB. Many large `MGET`s across nodes at once can be
refused on a healthy cluster.
