# A rollback filled the disk, and could not be cancelled

**Found by** the tester of restores.

**Cause.** `--replace` skipped the check for room. Undoing it writes the old values, which a full node refuses.

**Fix.** It is refused unless all the backup's keys under the prefix fit once more. Undoing may use a full disk's reserve, as
deletes do.

**Cost.** A rollback of few differences under a prefix that is larger than the free space is refused too.

**Left.** If the old values do not fit in that reserve, a cancelled rollback stays closed until there is room. Undoing writes only
the keys that the rollback changed, but each is a new version, and a disk at its floor takes no log entry at all. Opening the
keys without it would show half a rollback. Dropping the rollback's versions from the store instead was not tried.

**Test.** `RestoreResourcesTest.aReplacementThatCannotFitIsRefusedButAPartThatFitsIsNot`, and `UndoingTest`.
