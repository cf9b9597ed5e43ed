# Copying stopped while the copy's store failed deletes

**Found by** the tester of retention, before the change that caused it was released.

**How it showed.** A store that took reads and writes, and answered deletes with 501, got no more backups, even if the copy kept everything.

**Cause.** Each minute's upkeep came before the copying. It probed the right to delete, and expected only a denial. Any other failure ended the step, and the next one began with
the same upkeep. The sweep and the reading of lifecycle rules could do the same.

**Fix.** None of the three ends a step. A failed sweep is reported as a problem, and unread rules as a warning.

**Test.** `CopierTest.itGoesOnWhileTheStoreFailsDeletesOrTheReadingOfItsRules`.
