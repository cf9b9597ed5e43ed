# A restart puts a rebooted node's settled replicas in doubt again

**Found by** seed 20967 of the `free` scenario, in which an import stayed at 0% for want of a route.

**Cause.** A node had rebooted, and 14 of its 15 replicas had caught up. A peer died, and the node was restarted for an upgrade. It claimed its disk only once all replicas had settled, so
all 15 were in doubt again, and waited for the dead peer. Only [an accused node](restart-sets-a-needed-old-disk-aside.md) noted which had settled.

**Fix.** Every rebooted node notes them, with one sync for all that settle in a tick, and claims its disk after the first. The notes are those that 0.7.1 reads. Three things had to follow:

- The disk is claimed once. Each claim leaves the machine's memo unset for up to a second, and a restart then counts as a reboot.
- A doubt that outlasted a restart was taken for that of a copy, whose wait an empty node at the dead peer's address does not end. A new note says that it was not. 0.7.1 ignores that, and so is only stricter.
- The log rewrote the list at every checkpoint, for good: 850 KB for 50,000 replicas. It now drops the list once all have settled.

**Tests.** The transcripts `restart-keeps-what-caught-up-after-a-reboot` and `restart-still-doubts-what-never-caught-up`, and `DiskCheckTest`.
Once, on five real nodes with one down, a rebooted node was restarted on 0.7.1. It served the same 15 of 20 ranges as before, and waited with the other 5.

**Left.** A directory that is known to be a copy is still claimed only once all its replicas have settled, or it is accused. After an earlier claim, a reboot would hide that it is a copy. `StoriesTest.aRestartKeepsWhatCaughtUpOnACopyToo` is expected to fail.
