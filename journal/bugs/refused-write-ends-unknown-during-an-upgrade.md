# During an upgrade, a write that had to be refused took 20 s and ended as `UNKNOWN`

**Found by** the fault test with `--upgrade-from`, in one of 261,033 requests.

**How it showed.** A Redis client sent a transaction just as another node was killed. One node still ran 0.6.0, so `CROSSGROUP` was due.

**Cause.** The first attempt went unanswered. The next leader refused the write, but that settles nothing: the dead one might have heard of the
upgrade's end first, and applied it. So the gateway's client tried until its timeout.

**Fix.** A node that has been told that the upgrade is unfinished refuses such a write itself, before any attempt. One that has not yet heard from the
metadata leader still passes it on, since it may be a new node of an upgraded cluster.

**Test.** `UpgradeGateTest.aRedisWriteThatNeedsTheUpgradeIsRefusedAtOnceEvenIfItsLeaderFails`.

**Java clients** met the same. Now a node says in its hello that it awaits the upgrade. A client that has heard this first sends such a write as an attempt that
expired long ago. That cannot land, and its refusal tells whether the upgrade has ended. It costs one round trip, until the first such answer.
Clients and nodes of 0.7.0 behave as before. The test is `FailoverInUpgradeTest`.
