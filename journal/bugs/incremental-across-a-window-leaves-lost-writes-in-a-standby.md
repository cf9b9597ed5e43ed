# An incremental across a repair's window left lost writes in a standby

**Found by** following a lead of a tester of the operator's tools, in the simulator.

**How it showed.** A standby had applied a backup with a write that a repair lost. That backup was deleted, and the next incremental followed its parent.
The standby applied that too, and was promoted with the lost write.

**Cause.** Only a backup that was still listed kept a chain from crossing the window.

**Fix.** A chain crosses a window only in a collection that the repair has read, or if the jobs' rows prove that no backup was ever taken inside it.
After a refounding they prove nothing. A backup that was deleted before the repair is [another case](standby-keeps-writes-of-a-backup-deleted-before-a-repair.md).

**In a mixed cluster** a metadata leader of 0.7.0 ignores the new field of the window's row, and has the bug.

**Test.** `BackupsInRepairTest.aStandbyKeepsNoLostWriteOfABackupThatWasDeletedAfterTheRepair`.

**Cost.** A full in each collection that the repair did not read. `--from` avoids that for one.
