# A copy that was made beside a backup restored an older state

**Found by** reading, and shown by a tester of collections, on real processes.

**How it showed.** An incremental completed after a copy had taken the log, and before it took the rest. `restore` exited with 0 and 100 of the copy's 150 keys.

**Cause.** "The newest" meant the newest in the log.

**Fix.** Readers [look beyond the log](../beyond-the-log.md). `backup list` and `backup verify` warn of what it lacks.

**A mixed cluster.** The metadata leader chooses the backups, and one of 0.7.0 goes by the log. Nodes open them by id, as before.

**Test.** `CollectionRepairTest.theNewestStateIsFoundBeyondTheEndOfTheLog`.

**Cost.** One listing of two days of manifests for each such choice. `LargeCollectionTest` allows that one call more, and `StandbyTest` allows it at the promotion.
