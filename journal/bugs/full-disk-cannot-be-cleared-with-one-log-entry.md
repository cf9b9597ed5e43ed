# A full disk could not be cleared while the log had one entry

**Found by** the tester of the collection's log, by reading, and then shown by a test. No release had it.

**How it showed.** Every deletion failed for lack of space: in a new collection whose first backup did not fit, and after an adoption or
`backup reindex`. With room for one file, the backup was unlisted and none of its files went.

**Cause.** A deletion writes its entry first, and took the room of older entries. There were none.

**Fix.** It next takes the room of the newest entry's copy, if the original is sound, and for its own copy the room of that original.
A writer that finds its own content under the first name now writes the copy. So does one whose answer was lost, which used to leave the entry without one.
If an entry still does not fit, the deletion goes on with one backup, and doubles that as their files make room.

**Tests.** `CollectionRepairTest.aFirstBackupThatFilledTheDiskIsDiscarded`, `aFullDiskIsClearedByDeletingAlsoIfTheLogHasOneEntry`,
`theOnlySoundCopyOfAnEntryIsNotGivenUpForRoom` and `anEntryWhoseAnswerWasLostStillGetsItsCopy`.

**Cost.** One read for each lost race. A deletion that cannot write at all leaves the newest entry without its copy, until the next entry.

**Second fix.** The entry for one backup can need a block more than the one before it, if that backup is in the checkpoint. The deletion then borrows the room of the copy of
the checkpoint's first part, and writes that again once files have gone. If it is killed between, `backup verify` names the missing copy. The test is `alsoIfTheEntryForOneBackupTakesOneMoreBlock`.

**An option that lost.** A reserve file. Collections of 0.7.0 have none, and it must be made again after each use.
