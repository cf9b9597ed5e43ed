# A cut-off node answered NOPERM to a new user

**Found by** a tester of clients, on real processes.

**How it showed.** A user was made while one of three nodes was cut off. That node still answered `NOPERM` 17 s later. Java clients take that as final, so a third of them failed, though a majority served.

**Cause.** `Pass` refused an unknown or revoked name before it asked whether the node's rights were current.

**Fix.** It asks that first. A node whose lease on the rights has ended answers `UNAVAILABLE` to every name, and clients go on to another.

**A mixed cluster.** A node of 0.7.0 answers as before. No message or entry has changed.

**Test.** `PassTest.aNodeThatMayHaveMissedAGrantDoesNotCallItsUserForbidden`.

**Cost.** At such a node, a user that really is revoked gets `UNAVAILABLE` too, and the audit log has no refusal for it.

**Found again** by the simulator's `free` scenario, in five of its first 230 seeds. Until its lease ended, for up to 15 s, the node still went by the old rights. `user set`
waited for that only if the user existed, since a new one has no rights to lose. So it returned, and the user's first requests got `NOPERM`, against the manual.
It now waits for a new user too, which costs up to 15 s just after a node has fallen silent.
The test is `UsersTest.aNewUserWaitsForTheLeaseOfASilentNodeButNoChangeWaitsForALongDeadOne`, which had pinned the quick answer.
