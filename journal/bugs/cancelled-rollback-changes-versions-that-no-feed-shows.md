# A cancelled rollback left versions that no feed showed

**Found by** a tester of the operator's tools, on real processes.

**How it showed.** 861 of 8,000 keys had a version that a feed never gave, so writes guarded by the feed's version were turned down.

**Cause.** Undoing wrote the old values as new versions, and feeds left out all versions of an undone job.

**Fix.** Undoing removes the job's versions from the store. So does that of a restore or an import over deleted keys. See [the design](../taking-versions-back.md).

**A first fix** had feeds give the values that were put back. Readers then agreed, but guards on the earlier versions still failed.

**In a mixed cluster** undoing writes new versions as before, since 0.7.0 cannot remove any. An upgraded leaseholder's feeds give those.

**Tests.** `ChangeFeedTest`, `UndoingTest`, `TakeBackTest` and `StoreModelTest`.

**Cost.** A new kind of log entry, and store format 7.
