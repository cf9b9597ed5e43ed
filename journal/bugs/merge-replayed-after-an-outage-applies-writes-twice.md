# A merge that was replayed after an outage applied writes twice

**Found by** a tester of splits and merges, on real processes.

**How it showed.** Writes were retried just after a merge. All nodes were killed before they flushed, and stayed off for 30 s. Then 20 of 20 counters were
doubled, and 20 confirmed `SET`s had been overwritten by older ones.

**Cause.** While the merge waited to be replayed, the frozen range elected a leader. That leader's empty entry was stamped after the outage, and applying it
dropped the receipts that were older than 30 s. The merge, which is stamped before the outage, then inherited none. So the logged retries were applied again.

**Fix.** A frozen range drops receipts only as of its freeze. Its later entries change nothing that the merge reads.

**A mixed cluster.** No entry changes its meaning: a replay now gives what every release gave before the kill. A node of 0.7.0 can still double writes in
its own replay, and two such nodes outvote a right one. So stop nodes gracefully for the upgrade. Values that were doubled on all replicas cannot be detected.

**Tests.** `ReplayTest`, and the simulator's `replay` scenario.

**Cost.** A frozen range keeps its receipts until it is merged or thawed.

**Not chosen.** A frozen range cannot do without elections, since it needs a leader to thaw.
