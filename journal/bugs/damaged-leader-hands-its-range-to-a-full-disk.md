# A read of a bad block handed the lease to a full disk

**Found by** the tester of the fixes to the log. [An earlier fix](cut-link-keeps-the-lease-on-a-damaged-replica.md) had brought it in.

**How it showed.** With one node down and one full, a `GET` of a bad block on the third stopped the range's writes.

**Cause.** A damaged leader took any heir that refused leases, whatever its reason.

**Fix.** A leader that has not stalled, and has room, passes over a full heir.

**Tests.** `LatentDamageTest.aLeaderThatMeetsDamageInAReadGivesItsLeaseToNoFullDisk`.

**What that broke.** Beside two full disks the range takes no writes anyway, yet the lease stayed, and the bad block's keys with it. The third tester of the fixes to
the core found that. The leader now passes over a full heir only while most voters have room (`butItDoesIfFullDisksHaveStoppedTheWritesAnyway`).

**Cost.** The bad block's keys are refused meanwhile. A node of 0.5.0 does not say that it is full, so it can still be the heir.
