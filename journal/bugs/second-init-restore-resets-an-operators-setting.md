# A second `init --restore` reset a setting that the operator had made

**Found by** the third tester of operations.

**How it showed.** A restore took `history.retention=7d` from its backup, and was cancelled. The operator set 7d too, and
restored an earlier backup that lacks the setting. Retention was then 4h.

**Cause.** [The row of what restores have set](second-init-restore-keeps-the-first-ones-settings.md) told a restore's setting
from an operator's only by its value.

**A fix that fell short.** Once an operator's setting was durable, the control loop told the jobs' loop, which took that name out
of the row. Those were two commits. With the jobs' loop stuck and the leader then losing power, the value still passed for the
restore's, and was reset.

**Fix.** The settings' own row names those that a restore has only borrowed, and the control loop changes both at once. The
other row, and the word from loop to loop, are gone. That also ends a race in which a restore decided on one loop, and then
overwrote what an operator had just set on the other.

**Tests.** `DisasterTest.aSettingStaysIfTheOperatorGaveItTheSameValueAsACancelledRestore` and
`itAlsoStaysIfTheLeaderChangesAsTheOperatorSetsIt`.

**Cost.** What a cancelled restore set under 0.6.0 counts as the operator's after an upgrade, and so stays.
