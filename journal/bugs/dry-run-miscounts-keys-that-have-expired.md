# A dry run miscounted keys that had expired

**Found by** a tester of restores, on real processes.

**How it showed.** It said that nothing would be deleted, and the rollback took 40 live keys away.

**Cause.** The backup's keys were compared as they were at its time, though some had expired since.

**Fix.** `Differences` drops the rows that have expired by the time of the comparison. A rollback then deletes such a key if it is live, and otherwise writes nothing. A worker on 0.7.0 still counts the old way.

**Test.** `ReplaceTest.aKeyThatHasExpiredSinceTheBackupCountsAsAbsentFromIt`.

**Cost.** None.
