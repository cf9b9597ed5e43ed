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

**Left.** The entry for one backup can need one block more than the entry before it (`alsoIfTheEntryForOneBackupTakesOneMoreBlock`, expected to fail). A reserve file would not have that limit, but must be made again after each use.
