# A restart makes an old disk go while its ranges still need it

**Found by** the fourth tester of the fixes to the core.

**How it showed.** A disk was [found late to be old](old-disk-noticed-late-stops-its-ranges.md), and served on beside a dead node.
Its node was restarted, and set its data aside at once. The ranges that it shared with the dead node stopped. `status` had invited
that, by saying that none of its replicas kept up and that its disk should be checked.

**Cause.** By reading: the replicas that it shares with its accuser never settle, so the node never claims its disk, and the next
start is in doubt again. No replica is then beyond doubt, and the accuser's first answer ends the node.

**Fix.** An accused node notes in its log which replicas have settled, and then claims its disk. A start whose machine shows the disk to be current takes the
doubt up again for all the others. A rollback cannot bring such notes back into force: with a reboot it starts a new doubt, and without one the machine's note exposes it.
The accuser counts towards a settled replica's majority of words, if it has seen no more than the log held at this start.

Claiming the disk without those notes would end the doubt of replicas that really are old.

**Why a reboot still stops those ranges.** The disk may then have gone back again, and a voter that is down may be the only other holder of a write. Any rebooted
node waits so. `status` and the runbook therefore still advise against a restart, which in a new container is a reboot.

**In a mixed cluster** nothing is claimed early, since 0.7.0 would take the claim for the end of all doubt.

**Tests.** `StoriesTest.aGroupThatNeedsAnOldDiskServesOnAfterThatNodeRestarts`, and the transcript `old-disk-that-is-restarted-still-doubts-what-never-caught-up`.

**Cost.** A small note in such a node's log for each replica.
