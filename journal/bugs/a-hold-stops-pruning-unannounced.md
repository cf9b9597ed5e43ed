# A hold stopped pruning, and the source did not say so

**Found by** a model that tried other systems' public failures on 0.7.1. With `--keep 20s` and a paused standby, the oldest backup reached 215 s.

**Cause.** `Pruner` obeyed holds, jobs, locks and unproved merges, and reported none.

**Fix.** After each pass it looks for backups that are well past `--keep`, and names what keeps them. A first version looked only behind a full that was itself that old, and so missed a locked full round which pruning had gone on.

**Test.** `SchedulePolicyTest.whateverKeepsBackupsPastTheirTimeIsNamed`.
