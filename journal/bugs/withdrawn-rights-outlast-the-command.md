# Withdrawn rights outlast the command

**Found by** a review of 0.7.1's known issues. The cut was shown on real processes, and the pause in the simulator.

**How it showed.** A gateway was cut off from the metadata group, but reached a range's leader. For 9 s after `user revoke` had exited with 0, the user read a secret that was
written afterwards. A node whose clock missed a pause served the user for what was left of its 15 s, however long ago the revocation was.

**Cause.** The command gave up on silent nodes after four rounds of reports, and only printed a note. And [the lease on rights](../rights-as-a-lease.md) counted on its holder's clock alone.

**Fix.** The command waits until each such node's lease is over. The lease also ends at a cluster time, which is checked against [what other nodes have told](../rights-as-a-lease.md#a-pause-that-the-clock-misses).

**A mixed cluster.** No message changes. A node of 0.7.1 keeps the bug of the pause, and a metadata leader of 0.7.1 that of the command.

**Tests.** `RightsAfterAPauseTest`; `UsersTest.nodesThatAreCutOffWithARangeStopServingARevokedUserAlsoAfterARestart`. The `rights` scenario and `python3 -m faults.users` no longer allow a named node 15 s.

**Cost.** A change of an existing user takes up to 15 s beside a node that has just fallen silent. No write, and no read of the newest state, gains a round trip.

**The first fix left a hole.** A read as of a sealed timestamp asks no follower, so a paused leader answered it for up to a second. Such reads of named users, and their feeds, now hear the time first, at one round trip each.
