# With two full followers, one gives up a sound replica

**Found by** the tester of the fixes to backups and replicas, before 0.6.0 was released. The fix for full followers had brought
it in.

**How it showed.** Two of three disks were full for a minute. One node gave its replica up, so the range had two copies. Nothing
was lost.

**Cause.** A member counts as keeping up unless it is behind the commit index, and that cannot move while both followers are
full.

**Not fixed.** No fix was tried. A member should be timed against the leader's last index.

**Tests.** `DiskSpaceTest.twoFullFollowersBothKeepTheirKeys`, as a known issue.
