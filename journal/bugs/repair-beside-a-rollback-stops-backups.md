# A repair beside a rollback stops backups

**Found by** a tester of the operator's tools, on real processes of 0d136f31.

**How it showed.** Nodes were lost during a `restore --replace`, and the repair read no backups. The schedule's new full failed with an internal error, and nothing was saved for five minutes.

**Cause.** A backup beside a rollback reads the state before that, and the repair had ended that history. The search for the first usable time added 1 to the
unfinished rollback's end, which is the largest long. The exception also left the schedule's survey marked as running.

**Fix.** Such a rollback holds backups up, as a restore of all keys does, and `status` names it. The search ends at an unfinished rollback.

**Test.** `BackupsInRepairTest.backupsWaitForARollbackThatBeganBeforeARepairEndedTheirHistory`.

**Cost.** Backups wait even if the rollback's own keys were not repaired.
