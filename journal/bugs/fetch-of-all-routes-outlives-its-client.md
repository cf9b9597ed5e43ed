# `fetchAllRoutes` never completed if its client was closed

**Found by** the tester of the fixes to clients.

**How it showed.** After 672 closes under load, 351 of its futures were still open.

**Cause.** The fetch took a closed connection for a passing fault, and set a timer to try again. The client's loop ended first.

**Fix.** Closing fails the fetches that are under way, and ends their retries.

**Test.** `ColdClientTest.closingFailsAFetchOfAllRoutesBeforeTheClientsLoopMayEnd`.

**Cost.** None that is known.
