# A repair did not name an import that it cut

**Found by** a tester of `range repair`, on real processes.

**How it showed.** The metadata group's survivor had missed an import. 6,750 of its 8,000 rows were left, and the report named no job.

**Cause.** A forgotten job was left out once any range had seen it end.

**Fix.** It is named with each new range in whose window it completed. Nobody knows which keys it had there, so the whole range is given.
A job that no remaining replica saw still cannot be named.

No format changes. In a mixed cluster, a metadata leader of 0.7.0 still has the bug.

**Test.** `CompletedRestoreInRepairTest.itNamesOneThatOnlyAnotherRangeSawEnd`.

**Cost.** The report may name a span in which the job had no rows.
