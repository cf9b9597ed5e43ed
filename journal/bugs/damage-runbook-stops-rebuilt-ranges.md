# The runbook for a damaged majority stopped ranges that were being served

**Found by** the tester of membership, disks and clocks, in 0.5.0.

**How it showed.** Requests met bad blocks on two nodes in turn. Putting the first one's folder back took away the
replicas that had been rebuilt there.

**Cause.** The runbook let the operator pick either node.

**Fix.** Bad blocks of history [no longer set a node aside](two-bad-blocks-stop-the-whole-cluster.md). For other damage,
the runbook names the node that set its data aside last. Nothing stops an operator from picking the other.

**Tests.** `LatentDamageTest.readsThatMeetDamageOnTwoNodesCostNeitherItsOtherRanges`. The runbook itself has no test. By hand,
on real nodes that were made to set their data aside in turn, it brought all 16 ranges back. Done on the other node, it stopped all.
The tester's script now ends early, since it waits for a node to exit at a bad block. Without that wait, both nodes kept their
ids and every key was right.

**Cost.** None that is known.
