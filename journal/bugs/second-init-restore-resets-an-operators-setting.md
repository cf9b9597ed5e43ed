# A second `init --restore` reset a setting that the operator had made

**Found by** the third tester of operations.

**How it showed.** A restore took `history.retention=7d` from its backup, and was cancelled. The operator set 7d too, and
restored an earlier backup that lacks the setting. Retention was then 4h.

**Cause.** [The row of what restores have set](second-init-restore-keeps-the-first-ones-settings.md) told a restore's setting
from an operator's only by its value.

**Fix.** Once an operator's setting is durable, the control loop tells the jobs' loop, which takes that name out of the row.
A restore sets its own values by a way that tells nobody. No stored format and no call between nodes changes.

**Left.** The setting and the row belong to different loops, so they are two commits, and `config set` does not wait for the
second, since the jobs' loop may be stuck. If the leader changes between them, the value still passes for the restore's. One
commit would need a mark in the settings' own row, which is a change of format. No test shows this.

**Test.** `DisasterTest.aSettingStaysIfTheOperatorGaveItTheSameValueAsACancelledRestore`.
