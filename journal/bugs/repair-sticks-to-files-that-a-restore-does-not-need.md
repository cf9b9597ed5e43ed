# A repair sticks to files that a restore does not need

**Found by** a tester of [the fix before](repair-sticks-to-a-damaged-backup.md), on real processes.

**How it showed.** A restore gave all 501 rows, but no repair from the backups ended, and `--without-backup` lost 300 of them. There were two triggers:

- A survivor lacked an incremental whose file was damaged or gone. A later full covered it, and `backup verify` had not run.
- A span came from the backups alone, and the store had archived an older full.

**Cause.** A survivor's incrementals were chosen by the notes of damage alone. An older chain was given up for damage, but a file that could not be read passed for an outage.

**Fix.** If a survivor's incrementals fail, the repair reads those that a restore does not need. If one of them is the obstacle, the span comes from the backups alone.
In both places, a file counts as unreadable if it fails before and after a reading of the restore's chain that succeeds.

**A mixed cluster.** A node of 0.7.0 that builds a range keeps the bug.

**Tests.** `BackupsInRepairTest.aRepairGoesRoundDamagedBackups` and `aRepairDoesNotWaitForFilesThatARestoreWouldNotRead`.

**Cost.** More reads, only after a failure. Two short outages at just those moments cost the older history, or a survivor's writes after the newest backup. The report shows either.
