# A second `init --restore` kept the settings of the one that was cancelled

**Found by** the tester of restores.

**Cause.** A restore takes its source's settings early, as if an operator had set them, and no restore overrides an operator.

**Fix.** A row notes each value before a restore sets it. The next restore replaces such a value with its own source's, or with
the default. That caused [another bug](second-init-restore-resets-an-operators-setting.md).

**Test.** `DisasterTest.theSettingsOfACancelledRestoreGiveWayToThoseOfTheNext`.
