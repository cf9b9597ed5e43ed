# Clients without routes swamp the metadata leader

**Found by** the tester of sixty nodes.

**How it shows.** The first transfers on sixty nodes had the metadata leader replaced three times in 15 s. On nine nodes, ninety new clients made it send 144,000 routes where 24,000 would do, and 124 reads failed.

**Likely cause.** `RouteFinder` makes a call for each miss, however many overlapping pages are under way. After 500 ms it throws the reply away and asks all peers, so the caches stop filling.

**Open.** Keep one page under way, have other misses wait for it and look again, and keep a late reply. A trial made 62 calls in place of 1,134, and no read failed.

**Test.** `ColdRoutesTest`, which is expected to fail. It counts the calls, and does not show the late replies.
