# Verifying one backup erased another one's note of damage

**Found by** testers of the fixes to collections, by reading and then on real processes. It came with [reading beyond the log](../beyond-the-log.md), after 0.7.0.

**How it showed.** A copy's log lacked its newest backups, and a full among them had a wrong bit. `backup verify` noted that, and reads went round it.
After `backup verify --id` of an older, sound backup, they failed on the damage again.

**Cause.** Verifying removes the notes of backups that are gone. With `--id` it looked only at the log, and took the backups beyond it for gone.

**Fix.** It looks beyond the log too. Only the command changes, so a mixed cluster does not matter.

**Cost.** One more listing.

**Test.** `CollectionRepairTest.verifyingOneBackupKeepsTheNoteOfDamageBeyondTheLog`.
