# With two full followers, one gave up a sound replica

**Found by** the tester of the fixes to backups and replicas, before 0.6.0 was released. The fix for full followers had brought
it in.

**How it showed.** Two of three disks were full for a minute. One node gave its replica up, so the range had two copies. Nothing
was lost.

**Cause.** A member counts as keeping up unless it is behind the commit index, and that cannot move while both followers are
full.

**Fix.** A leader spares no replica while an entry has waited half a second to be committed. Timing members against the
leader's last index would do too, but would show every follower of an overloaded range as lagging, and stop its handovers.

**The same mistake elsewhere.** A node whose right half of a merge had stalled at damage threw its sound left replica away, without
asking the leader. The left replica now stalls too. It logs and votes until the range can spare it.

**Tests.** `DiskSpaceTest.twoFullFollowersBothKeepTheirKeys` and `StalledMergeTest`.

**Cost.** None that is known.
