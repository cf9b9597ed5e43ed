# A copy listed a backup whose files its own pruning then deleted

**Found by** the tester of schedules and copies.

**How it showed.** A too short `--copy-keep` was taken back while one delete was slow. The copy fetched the full again, the delete arrived, and `backup list` called it sound.

**Cause.** Anybody may finish an erasure, because a deleted id never returns. In a copy it does, with the same names.

**Fix.** An eraser in a copy posts a notice, and no copier lists an id that a notice names. See [one way to delete](../one-way-to-delete.md). It costs about six requests for each erasure, and two listings for each backup.

**Tests.** `CopierTest.aSlowDeleteNeverHitsABackupThatIsFetchedAgain` and `aBackupWhoseDeleteGotNoAnswerComesBackOnlyOnAnOperatorsWord`, and the scenario `retention`.
