# A restart makes an old disk go while its ranges still need it

**Found by** the fourth tester of the fixes to the core. It is open.

**How it showed.** A disk was [found late to be old](old-disk-noticed-late-stops-its-ranges.md), and served on beside a dead node.
Its node was restarted, and set its data aside at once. The ranges that it shared with the dead node stopped. `status` had invited
that, by saying that none of its replicas kept up and that its disk should be checked.

**Cause.** By reading: the replicas that it shares with its accuser never settle, so the node never claims its disk, and the next
start is in doubt again. No replica is then beyond doubt, and the accuser's first answer ends the node.

**Why it is not fixed.** Both cures were reasoned, and neither was built. Keeping the data is not enough, since a replica in doubt
waits for the dead voter's word. Claiming the disk would end the doubt of replicas that really are old. It takes a record of doubt
for each replica, which a rollback cannot bring back. That is a new rule for old disks, and was not shown to be safe.

**What changed.** `status` and the runbook say not to restart such a node, and `status` no longer asks for its disk to be checked.

**Test.** `StoriesTest.aGroupThatNeedsAnOldDiskServesOnAfterThatNodeRestarts` is expected to fail. It also shows that the group
serves again once the nodes that were down return.
