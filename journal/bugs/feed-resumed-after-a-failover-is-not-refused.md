# A promoted standby took the former cluster's `resolved`

**Found by** a tester of access and feeds, on real processes.

**How it showed.** A consumer resumed with `changes --from`, got no error, and kept 80 changes that the failover had lost.

**Cause.** Only cursors were checked for their cluster, and feeds ignored the gate's period.

**Fix.** A feed from before the end of the restore gets `TOOOLD`. `changes` prints cursors, and resumes with `--cursor`. See [the
design](../breaks-in-history.md).

**In a mixed cluster** a leaseholder of 0.7.0 answers as before.

**Test.** `BreaksInHistoryTest`.

**Cost.** A consumer that waited on the standby itself scans again too. A bare timestamp from after the promotion cannot be told apart.
