# A former metadata leader answers after a hidden pause

**Found by** reading. It was shown in the simulator, and not on real processes.

**How it showed.** The metadata leader was cut off, and paused without its clock's counting it. On waking, it answered `config list` and `user list` from before
its successor's changes. It also answered reports, and so gave nodes with sound clocks another 15 s of a revoked user's rights.

**Cause.** It answered from memory while its clock said that its lease lasted. [The fix for gets](hidden-pause-lets-a-lease-run-on.md) had left that out.

**Fix.** Every answer and refusal waits until [followers have confirmed](../confirmed-reads.md) the lease, except a route, which is a hint. The work begins at once, as
before. If the lease lapses first, the caller asks the next leader, as after a broken connection. A command's inner call is not confirmed again, since a failure there
would let its retry run beside it.

That alone did not mend the rights. The former leader is a voter too, and passed on what was left of its own lease. Voters now pass the question on to the leader.

**A mixed cluster.** A metadata leader of 0.7.0 answers as before. No entry changes.

**Tests.** `HiddenPauseTest.aFormerMetadataLeaderTellsAnOperatorNothing`, `UsersTest.aFormerLeaderWhoseClockMissedAPauseRenewsNobodysRights`, and the `pauses` scenario.

**Cost.** An answer that commits nothing, as to a report, takes one or two round trips to the nearest follower. Concurrent calls share them. It was not measured with many nodes.

A node whose *own* clock missed a pause [had a bug of its own](withdrawn-rights-outlast-the-command.md).
