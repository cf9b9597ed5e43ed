# `fingerprint URI` failed beside a continuous schedule

**Found by** the second tester of backups.

**How it showed.** Over a slow link the command took longer than a fold, and ended with "Try again" every time.

**Cause.** Restores open their chain again when they lose a round. Commands that read a whole state did not.

**Fix.** `LastingRead` opens the chain again, and each slice goes on after its last key.

**Test.** `FoldedRoundsTest.aReadingOfAllKeysGoesOnWhereverAFoldMeetsIt`.
