# The end of a restore deleted `holds/`, and with it a standby's access

**Found by** the second tester of the fixes to backups. 0.5.0 has it too.

**How it showed.** An operator opened `holds/` to a standby's user. The source ended one restore, and the folder was gone. A standby that started later had no hold.

**Cause.** A directory removes any folder that a delete leaves empty.

**Fix.** `holds/` stays.

**Test.** `DirectoryDestinationTest.theFolderOfHoldsStaysWithTheRightsThatItWasGiven`.

**Cost.** None.
