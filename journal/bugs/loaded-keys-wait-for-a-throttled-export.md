# Loaded keys waited for a throttled export

**Found by** a model that compared the manual of 0.7.1 with the brief's promises.

**How it showed.** Under continuous backup, a large restore, rollback or import refused requests for its keys until the schedule had exported their rows, within `export.rate`.

**Cause.** That wait was [the fix of another bug](continuous-backup-stalls-after-an-import.md).

**Fix.** Keys open at once, and the round that saves their rows may go at the pace of their loading. [The decision](../keys-open-before-their-backup.md) has the options and the cost.

**Test.** `LargeLoadTest.keysOpenWithoutWaitingForAnExport`.
