# A backlog for one range stalls a client's writes to others

**Found by** the tester of stress, in 0.5.0.

**How it showed.** Thousands of pipelined `SETNX` on one value of 4 MB kept a write to another range waiting for 20 s at the
same gateway.

**Cause.** A client limits what it has in flight for each node, and queued the rest oldest first, whatever its range.

**Fix.** A range with fewer than 16 requests in flight may send if the window has room when no range counts for more than 16
(`RangeShares`). Under traffic that is spread over many ranges that is the old rule. The slowest other write then took 1.5 s,
and 2.0 s through a gateway without such clients.

**A fix that was not enough.** With shares alone the test still failed: no node redirects after a split whose halves it both
leads, so the client took both for one range. While a range's own backlog waits, the client now asks for its route once a second.

**Tests.** `SlowRangeTest`.

**At the node.** Its own limit on waiting writes is for all its ranges. In that run about 1% of the other range's writes got
`OVERLOADED` from it. Now a small write that finds it full may use its range's part of a reserve (`RangeReserve`). Only
`SlowRangeTest` has shown that, against model ranges.

**What remains.** Eight slow ranges can fill the reserve.
Sixteen slow ranges can still fill a window, or two once the node has been behind for a while.

**Cost.** Up to 16 more requests in flight for each range, a lookup in a small map for each request, and those questions.
