# An `EXEC` was applied twice after a merge

**Found by** a tester of splits and merges, on real processes.

**How it showed.** A client sent one `EXEC` with an `EXISTS` of large values and an `INCR`. The counter ended at 2.

**Cause.** The node's own retry got [a false `TOOLARGE`](applied-write-gets-toolarge-after-a-merge.md). `CountingSteps` took that for "nothing written", and sent a smaller form as a new write.

**Fix, test and cost.** Those of that bug. It is mended at the leader, since gateways of 0.7.0 and applications resend in the same way.
