# One unreadable file stopped a schedule's copy

**Found by** the tester of schedules and copies.

**How it showed.** The store failed to read one file of one incremental. Nothing more was copied, not even a later full.

**Cause.** A failed backup let the others go first for three seconds, and the schedule rested for as long.

**Fix.** Backups that have failed come last, and a failure no longer keeps the step from pruning.

**Tests.** `CopierTest.aBackupThatAlwaysFailsHoldsUpNoOther`.
