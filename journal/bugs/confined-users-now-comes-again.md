# A time that a confined user was told came again after a power cut

**Found by** a tester who read the code. A simulated cluster confirmed it.

**How it showed.** A user who may read only `a` asked an idle cluster for `now` of the keys under `z`. All nodes lost power, and came back with slow clocks.
The next write was stamped 11.5 s below that answer. The test's `now()` of all keys did not fail, since the user's own range had just saved the time.

**Cause.** For hidden keys, `Blinds` answered with a bare reading of the node's clock. Every other time is shown only once it has passed, and would outlast a power cut.

**Fix.** The node gets that time from its own leases, through `Present`. If it holds none, it asks the cluster. Nothing is looked up for the hidden key, as before.

**A mixed cluster.** A node of 0.7.0 still answers from its clock.

**Test.** `UsersTest.aTimeThatAConfinedUserWasToldNeverComesAgain`.

**Cost.** Such an answer waits as others do, perhaps for a seal. At a node without leases it needs every range to be up. So a scan of hidden keys can get `UNAVAILABLE` in an outage, and not `NOPERM`.

**Not chosen.** Always asking the cluster would make each user's `now()` depend on all other users' ranges. Answering 0 would be wrong for a span of hidden keys alone.
