# One cut link keeps a dead node's replica from being rebuilt

**Found by** the tester of old leads.

**How it showed.** On five nodes a follower died, and the link between the leaseholder and the spare node that placement picked was
cut. With `replication.dead-after` at 10 s, the range had the same learner 150 s later, and the other spare node stayed unused.

**Cause.** `Operations` gives a move an hour, and asks only whether the metadata leader hears the learner. Only the leaseholder sends
copies. By reading, `Repairs.worthKeeping` would pick the same learner again after that hour.

**A fix that failed.** Nodes reported the peers that they had not heard for 6 s, and `Operations` then moved the lease to another
voter. In the simulator, with the leaseholder cut from both spare nodes, the lease moved, but the learner was still no voter 40 s later.
Nor was the metadata group repaired, whose leader reached both. So there is a second cause, which was not traced, and the change was dropped.
It fails with only one link cut too: the test below still had its dead voter after 150 s.

**Why `CutLinks` did not help.** It moves leases only if each node says that it misses the other. The spare had never heard of the
range, so it missed nobody. And the dead node counted against the third of its peers that the leaseholder may miss.

**Fix.** The question that a go-between passes on names its asker, and a node that does not hear the asker then misses it. Dead peers
do not count. The lease goes to a voter that reaches the spare, and that sends the copy.

**A mixed cluster.** The asker is named only once all nodes are upgraded. Until then the repair waits as before.

**Cost.** The leaseholder gives all its leases away for as long as it shares a range with that spare and cannot reach it.

**Test.** `BadLinksTest.aReplicaIsRebuiltWhileTheLeaseholderCannotReachOneOfTwoSpareNodes`.
