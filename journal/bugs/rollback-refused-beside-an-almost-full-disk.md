# A rollback was refused beside an almost full disk

**Found by** the tester of runbooks and upgrades.

**How it showed.** With 100 MiB free on one disk of three, `restore --replace` was refused. With 40 MiB free there, it ran.

**Cause.** The check for room did without a disk only if that had no room at all.

**Fix.** A rollback is also accepted if the nodes that lack room for all of it are too few to be a range's majority. So more room
never turns it into a refusal. The first form of this [counted a dead node's disk](rollback-counts-a-dead-nodes-disk.md).

**Tests.** `RestoreResourcesTest.aReplacementIsNotRefusedForOneDiskThatIsAlmostFull`.

**Cost.** A rollback of many differences can fill that disk.
