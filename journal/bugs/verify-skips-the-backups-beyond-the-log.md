# Verifying skipped the backups beyond the log

**Found by** a tester of the fixes to collections, on real processes.

**How it showed.** A log had lost two entries, and one of those backups had a wrong bit. `backup verify` exited with 0, and reading the newest state failed.

**Cause.** Restores had come to look [beyond the log](../beyond-the-log.md), and verifying only warned of that.

**Fix.** It reads those backups like the listed ones. One that has gone by its end does not count.

**A mixed cluster.** The command decides.

**Test.** `CollectionRepairTest.verifyingFindsDamageBeyondTheLog`.

**Cost.** Two more listings.
