# A repair deletes complete rounds that the log lacks

**Found by** a tester of the operator's tools, on real processes of 0d136f31.

**How it showed.** A collection's log had lost its newest entries. The repair's plan counted on the rounds that those had listed.
The repair then erased them, and with them the only copy of 200 confirmed writes. A standby that had applied them kept those writes.

**Cause.** Before it reads, a repair discards unfinished rounds, so that a frozen node cannot complete one later. It took every round
that the log lacks for unfinished. Readers had been taught to look [beyond the log](../beyond-the-log.md), and this deleter had not.

**Fix.** It spares the rounds that a reader sees. The other callers of `discard` name only their own failed jobs.

**Test.** `BackupsInRepairTest.aRepairReadsCompleteRoundsThatTheLogLacks`.

**Cost.** One more listing.
