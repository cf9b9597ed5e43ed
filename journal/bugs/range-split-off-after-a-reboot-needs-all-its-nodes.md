# A range that was split off just after a reboot needed all its nodes

**Found by** the simulator: seed 107931 of `cluster`, at `a7e0bb6c`.

**How it showed.** `status` called the cluster whole while a split was under way, and the range's leader was killed. The new half
elected nobody until that node returned.

**Cause.** After a reboot a node [takes a range id](../old-disks.md), and doubts its vote in every range with a lower one until it
has caught up there. The split had taken its id a moment before the node did, and the new range never had a leader to catch up with.

**Fix.** Nodes report whether they have that id. A split waits until each live voter has said so in this term.

**What that broke.** Every node is live when a term begins, so splits waited 3.7 s for a dead voter after a change of metadata leader. The tester of the fixes to disks and
clocks found it. A voter that has yet to report is now waited for only if the leaseholder counts it.

**Tests.** `OldDiskTest.aRangeThatIsSplitOffJustAfterAPowerCutOutlivesItsFirstLeader` and `aSplitDoesNotWaitForADeadVoterAfterAChangeOfMetadataLeader`.

**An option that lost.** Passing a replica's sureness on to the halves of its splits. A deposed leader can send a split that others
committed long ago, so it is not plainly safe. Reasoned.

**Cost.** After a change of metadata leader, a split waits for its voters' first reports.

**Left.** A voter that is down or silent is not waited for. If it has rebooted, it doubts the new range until the first leader
has reached it, and `status` does not count it there until then.
