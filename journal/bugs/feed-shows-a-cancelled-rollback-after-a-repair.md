# A feed showed a cancelled rollback after a repair

**Found by** a tester of repair, on real processes.

**How it showed.** It gave 916 values that the rollback had written, and 916 that took them back.

**Cause.** The repair took the period from the backups' notes, which do not say how the job ended.

**Fix.** A feed that has yet to pass such a period gets `TOOOLD`. See [the design](../breaks-in-history.md).

**In a mixed cluster** a leaseholder of 0.7.0 answers as before.

**Test.** `FeedInRepairTest`.

**Cost.** That also stops a feed that is behind a complete job.
