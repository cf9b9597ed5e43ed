# A rollback filled the disk, and could not be cancelled

**Found by** the tester of restores.

**Cause.** `--replace` skipped the check for room. Undoing it writes the old values, which a full node refuses.

**Fix.** It is refused unless all the backup's keys under the prefix fit once more. Undoing may use a full disk's reserve, as
deletes do.

**Cost.** A rollback of few differences under a prefix that is larger than the free space is refused too.

**Left.** If the old values do not fit in that reserve, a cancelled rollback stays closed until there is room. Undoing writes only
the keys that the rollback changed, but each is a new version, and a disk at its floor takes no log entry at all. Opening the
keys without it would show half a rollback. Dropping the rollback's versions from the store instead would not
always end the wait. That order, and the one that opens the keys, are log entries too, which a majority must store or it would forget them.
Letting them past the floor spends the room that flushing and collecting need, and [nodes that did so](../full-disks.md) could not start again.
Above the floor it would help. That was not tried: reads, exports, merges and copies would all have to know of void versions, in a
new format, and a mistake there shows half a rollback where today the keys only wait.

**Test.** `RestoreResourcesTest.aReplacementThatCannotFitIsRefusedButAPartThatFitsIsNot`, and `UndoingTest`.
