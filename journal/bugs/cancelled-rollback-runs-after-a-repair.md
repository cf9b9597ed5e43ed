# A cancelled rollback ran after a repair

**Found by** a tester of the operator's tools, on real processes.

**How it showed.** A `restore --replace` waited for its store, and was cancelled while one node was down. The other two were destroyed. After the
repair the job ran by itself, and took away 100 confirmed writes from before the window.

**Cause.** The survivor's row said that the job was preparing. The repair amended only jobs that had left a fence or a note in a backup.

**Fix.** `RefoundedJobs` ends every restore and import that is preparing or fencing as `unknown`, before any coordinator runs. That also covers a prefix in
healthy ranges, and a rollback that had completed. Refusing the repair until the job is cancelled would not: in healthy ranges it runs as soon
as the group has a leader.

The row is one that 0.7.0 reads. A survivor that runs 0.7.0 still has the bug.

**Test.** `CompletedRestoreInRepairTest`: `aRollbackThatWasCancelledBeforeItsFenceDoesNotRun` and `aRollbackWhoseFenceNoSurvivorSawDoesNotRunAgain`.

**Cost.** A job that really was preparing must be started again. The report lists it if it overlaps a repaired span, although it may have written nothing.
