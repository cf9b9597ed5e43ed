# A scan at a timestamp from elsewhere still ended early after a restore

**Found by** the third tester of clients, before 0.6.0 was released.

**How it showed.** A client scanned as of another client's `now()`, and followed a restore between two pages. The second page
was empty and final.

**Cause.** [The first fix](scan-ends-early-after-following-a-restore.md) refused only timestamps up to the highest in this
client's own results.

**Fix.** It refuses all up to its estimate of the old cluster's time at the move.

**Tests.** `FormerTimestampTest`.

**Left.** The estimate loses 2 ms for each second without an answer. A client that is opened anew knows nothing of the old
cluster.

**Cost.** The new cluster's own timestamps are refused for as long as its clock is behind the old one's.
