# A standby went back to an old full

**Found by** a tester of the fixes to standbys, by reading, and then on real processes. No release had it.

**How it showed.** A standby had applied a backup whose writes a repair lost, and which was deleted. The newest full was damaged, and an older one stood before a gap.
The standby went back to that one's time. `job promote --at-once` then opened with 1 key of the 503 that it had held, of which it had the last sound backup.

**Cause.** Two fixes met. After lost writes, a full from before the standby's time may start a comparison. After failures, it
[tries older fulls](standby-never-tries-an-older-full.md) as far as their incrementals go. Nothing checked how far that was.

**Fix.** Such a chain must end after the standby's own time. Otherwise the newest has that turn.

**A mixed cluster** tries only the newest chain.

**Test.** `BackupsInRepairTest.aStandbyWithLostWritesDoesNotGoBackToAnOldFullIfTheNewestIsDamaged`.

**Cost.** The standby keeps the lost writes until there is a sound chain.
