# A named user's `now()` depends on one node

**Found by** a tester of named users, on real processes of 0.7.0.

**How it showed.** One node of three was killed. For one or two clients of six, every `now()` failed after 20 s. Their gets, puts
and scans worked.

**Cause,** from reading the code. `Blinds.answerInstead` gives hidden keys a made-up route, whose only member is the node that was
asked. `SnapshotClock.now` walks those routes. All have generation 0, so `RouteCache.learn` never replaces the dead node's.

**Fix.** A made-up route to another node replaces the cached one. The search for a leader already asks another node for it.

**A mixed cluster.** The fix is in the client, and works with nodes of 0.7.0. A client of 0.7.0 keeps the bug.

**Test.** `UsersTest.aConfinedUserIsToldTheTimeAfterANodeDies`, which also wants `NOPERM` for a hidden key. **Cost.** None.
