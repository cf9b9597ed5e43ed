# A rollback was refused beside an almost full disk

**Found by** the tester of runbooks and upgrades.

**How it showed.** With 100 MiB free on one disk of three, `restore --replace` was refused. With 40 MiB free there, it ran.

**Cause.** The check for room did without a disk only if that had no room at all.

**Fix.** A rollback is also accepted if as many nodes as a range's majority each have room for all of it. So more room never
turns it into a refusal.

**Tests.** `RestoreResourcesTest.aReplacementIsNotRefusedForOneDiskThatIsAlmostFull`.

**Cost.** A rollback of many differences can fill that disk.
