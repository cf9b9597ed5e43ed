# A leader that missed an upgrade's end reads alone

**Found by** reading. It was shown in the simulator, and not on real processes.

**How it showed.** An upgraded leader was cut off, and paused without its clock's counting it. Meanwhile the last node was upgraded, and a key was written.
On waking, the leader gave the old value, though the manual promised no stale get once all nodes are upgraded.

**Cause.** A node had its leases [confirmed](../confirmed-reads.md) only once it had *heard* that all peers know the question.

**Fix.** It always has them confirmed. Until it has heard that, it asks by a heartbeat, whose answer names the promise's epoch in every release. Only the answer to a
heartbeat that left after the read arrived counts. Going by each follower's release would not do, since that news is as old as the pause.

**A mixed cluster.** Earlier nodes get more heartbeats, one at a time from each leader that has a read waiting. No message changes. Their own gets rest on their clocks.

**Tests.** `HiddenPauseTest.aLeaderThatMissedTheEndOfAnUpgradeAnswersNoGet`, and the `pauses` scenario.

**Cost.** Gets pay their round trip from their leader's upgrade on, and each heartbeat stops the range loops at both ends. This is one run of `workload run` each, on three
nodes that shared four cores with the client on a busy machine.

| Nodes | Get p50 and p99 at 5,000 requests a second | Peak a second |
|---|---|---|
| One on 0.7.0, before the fix | 0.22 and 1.8 ms | 127,000 |
| One on 0.7.0, with the fix | 0.41 and 3.0 ms | 135,000 |
| All upgraded | 0.41 and 3.8 ms | 109,000 |
