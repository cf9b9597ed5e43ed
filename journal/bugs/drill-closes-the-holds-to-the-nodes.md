# A drill closed `holds/` to every other user

**Found by** the tester of outside services. After an operator's drill on a folder, the nodes could neither prune nor copy.

**Cause.** The drill's shell set `umask 077` for its scratch folder, and that applied to the collection too.

**Fix.** Only the scratch folder is made private. The collection gets the caller's umask, as with any other command.

**Test.** `DrillCommandTest.aKillLeavesNoDataAndNoProcess`.
