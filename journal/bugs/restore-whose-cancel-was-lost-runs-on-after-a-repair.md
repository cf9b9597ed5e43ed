# A restore whose cancel was lost ran on after a repair

**Found by** reading, after [the same for a job that was only preparing](cancelled-rollback-runs-after-a-repair.md).

**How it showed.** In the simulator, a running rollback was cancelled just before the metadata majority was lost. After the repair it went on.

**Cause.** The surviving row said that it was working, and no range had heard of the cancel.

**Fix.** `RefoundedJobs` pauses every running restore, import and standby. One whose fence shows that it was being undone goes on with that.
Ending them as `unknown` lost, since it would open half-loaded keys. The group is now refounded only once the survivors have replayed their logs,
and the healthy ranges have had a minute to elect leaders, since their fences may be out of date until then.

**In a mixed cluster** the row is one that 0.7.0 reads. A node of 0.7.0 that refounds the group still has the bug.

**Test.** `CompletedRestoreInRepairTest.aRunningRollbackWhoseCancelIsLostWaitsForTheOperator`.

**Cost.** A job that nobody cancelled must be resumed. A healthy range that cannot serve holds the repair up for a second minute.
