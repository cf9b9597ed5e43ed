# A schedule that never succeeded fired no alert

**Found by** a model that tried other systems' public failures on 0.7.1. A bucket refused data files, and nothing fired in six hours.

**Cause.** The lag and the last success were 0 until the first full. One rule left 0 out, and the other took it for no lag.

**Fix.** See [no silent failure](../no-silent-failure.md).

**Test.** `AlertRulesTest`, and `SchedulePolicyTest.aScheduleThatNeverSucceedsIsOverdueAndAnotherTimetableDoesNotHideThat`.
