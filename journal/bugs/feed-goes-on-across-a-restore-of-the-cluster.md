# A feed went on across a restore of the cluster

**Found by** a tester of access and feeds, on real processes.

**How it showed.** After `init --restore`, a consumer behind the backup missed 30 deletes, and one ahead of it kept 50 lost keys.

**Cause.** A feed's start was compared only with the retention and with repairs.

**Fix.** All time before the end of the restore is refused, not only that after the restored moment. See [the design](../breaks-in-history.md).

**In a mixed cluster** a leaseholder of 0.7.0 answers as before.

**Test.** `BreaksInHistoryTest`.

**Cost.** Every consumer scans again.
