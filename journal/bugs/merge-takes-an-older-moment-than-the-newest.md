# A merge took an older moment than the newest

**Found by** reading the fix for [backups beyond the log](../beyond-the-log.md), and shown by a test.

**How it showed.** A copied collection's log lacked its newest incremental. `backup merge` without `--as-of` succeeded with the moment before that.

**Cause.** Nothing may be built on a backup that the log lacks, so the merge did not look for one.

**Fix.** It first finds the moment that a restore would take. If the log ends earlier, it refuses and names `backup reindex`. A backup that is just being
completed looks the same, so the command tries again for 30 s. Merging the unlisted backup was no option: it may yet be rejected.

**A mixed cluster.** Only the command changes. Schedules always name a moment.

**Test.** `MergeTest.withoutATimeItTakesNoOlderMomentThanOneThatTheLogLacks`.

**Cost.** One more choice of a chain, with a listing of the recent manifests.
