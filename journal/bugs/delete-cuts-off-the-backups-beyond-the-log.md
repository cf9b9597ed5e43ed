# A deletion cut off the backups beyond the log

**Found by** a tester of the fixes to collections, on real processes.

**How it showed.** A log had lost two entries. `backup delete` removed the incremental that those two backups followed, and the newest state was lost.

**Cause.** Restores had come to look [beyond the log](../beyond-the-log.md), and deletions had not.

**Fix.** `backup delete` first looks there, and refuses to cut such a backup off. A publisher that died after its manifest leaves the same
files, so it now holds its parent too. `DeletionRaceTest` demanded the opposite. `backup reindex` lists the backup, and both can then be deleted.

**A mixed cluster.** The command decides. That of 0.7.0 still deletes.

**Test.** `CollectionRepairTest.whatABackupBeyondTheLogFollowsIsNotDeleted`.

**Cost.** One more reading of the log, and one listing, for each command.
