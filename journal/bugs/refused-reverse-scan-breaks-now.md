# A named user's refused reverse scans made permitted calls fail with `TOOLARGE`

**Found by** a tester of clients, on real processes.

**How it showed.** A user lost a prefix that its Java client had used, and scanned a forbidden one in reverse. The third scan got `TOOLARGE` and
not `NOPERM`. So did the next `now()`, and the first scan after a grant.

**Cause.** For a hidden key a node makes up the route from that key to the next. A reverse scan is routed by a key of 8,192 bytes, so the route ended at
8,193. The client asks the time at each cached route's end, and so got a route that ended at 8,194 bytes, which no request may name.

**Fix.** The route of such a long key covers all that begins with its first 8,192 bytes. No made-up bound is then longer than a key. The fix is in the
node, so it serves older clients too.

**A mixed cluster.** A node of 0.7.0 still gives the long routes.

**Test.** `PassTest.theRoutesOfALongHiddenKeyHaveBoundsThatAClientMaySend`. The tester's script passes. **Cost.** None.
