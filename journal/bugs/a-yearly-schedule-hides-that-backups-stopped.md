# A yearly schedule hid that backups had stopped

**Found by** a model that used 0.7.1 as a payments team would.

**Cause.** Any schedule that was not paused counted as backing the cluster up.

**Fix.** The cluster [remembers how often](../no-silent-failure.md#when-have-backups-stopped) a dropped or paused schedule ran.

**Test.** `SchedulePolicyTest.aYearlyScheduleDoesNotHideThatTheOthersHaveStopped`.
