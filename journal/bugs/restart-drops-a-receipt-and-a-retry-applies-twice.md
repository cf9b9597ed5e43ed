# A restart dropped a receipt, and one replica applied a retry twice

**Found by** the tester of leads at the edges, in 0.5.0.

**How it showed.** Forty increments, one of them refused, lost their replies while a follower restarted. All were answered
with 1, but that follower held 2 for one counter, under good checksums.

**Cause.** The misread of [a failed write's receipt](one-failed-increment-and-no-node-starts-again.md). With some sequence
numbers the reader was back in step one record later, so it lost that receipt and raised no error. By reading, it could also
take the metadata group's applied position for another range's. That was not reproduced, and the same fix removes it.

**Fix.** The reader, and a search for what it has left behind. A cluster that was founded before 0.6.0 compares every range
once. The metadata leader keeps the spans that are left (`UncomparedSpans`), and a span goes only when every member has
answered for it. It starts a minute after the last node's upgrade, because a lost receipt can do harm for 30 s more.

Replicas of one range may be wrong in different keys, and the old repair copied the leader after one page. It could give the
leader's own error a majority, and then "repair" the last right replica. Now a difference has the whole range compared
first (`Inquest`), in smaller pages where there is no majority, and only a replica that was always right is copied.

**Tests.** `FirstComparisonTest`, `ReplicaAuditTest`. On real nodes with 301 ranges, a replica that 0.5.0 had made differ was
repaired, and its backup named, 70 s after a rolling upgrade.

**What it cannot find.** A wrong value that has been overwritten since, and one that was copied to a majority before the
upgrade. If every replica is wrong somewhere, it only warns.

**Cost.** After the upgrade each node reads all its data once, at 8 to 256 MiB a second of the ranges that it leads.
