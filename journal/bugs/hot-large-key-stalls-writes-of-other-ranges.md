# A backlog for one range stalls a client's writes to others

**Found by** the tester of stress, in 0.5.0.

**How it showed.** Thousands of pipelined `SETNX` on one value of 4 MB kept a write to another range waiting for 20 s at the
same gateway.

**Cause.** A client limits what it has in flight for each node, and queues the rest oldest first, whatever its range.

**Not fixed.** No fix was tried. The window also decides what is refused in an overload, so a share for each range needs the
overload benchmarks.

**Tests.** `SlowRangeTest`, as a known issue.
