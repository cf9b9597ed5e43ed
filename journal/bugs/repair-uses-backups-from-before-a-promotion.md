# A repair used backups from before the cluster's last promotion

**Found by** the tester of repairs, by reading.

**How it showed.** A former source had rejoined and been promoted, and had not yet taken the backups over. A span without a survivor came from its own backups of before the failover, without any write of its successor's.

**Cause.** A repair took the newest backup with the cluster's id, and a cluster keeps its id through such a birth.

**Fix.** Backups from before the last birth do not count. The ledger gives its time, and so do the ranges' fences, which a refounded metadata group cannot forget.

**Cost.** Until the first backup after a promotion, such a span needs `--accept-empty`, or a restore from the successor's backups.

**Test.** `PromotedAgainInRepairTest`.
