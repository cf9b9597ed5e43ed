# A merged full in a repair's window blocked all restores

**Found by** a tester of the operator's tools, on real processes. No release had it.

**How it showed.** A chain went on through a repair. A full was then merged for a moment of the outage, and the older backups were deleted. After the next change of
leader, every later moment was refused for building on lost writes. None had been lost.

**Cause.** [The search for wrongly followed backups](new-schedule-follows-a-backup-with-lost-writes.md) took every backup inside a window for one from before the repair.

**Fix.** A merged full counts only if an incremental that starts inside the window follows it, or if its own inputs are noted.

**A mixed cluster** writes no such notes.

**Test.** `BackupsInRepairTest.aFullThatIsMergedForAMomentOfTheOutageHasNoLostWrites`.

**Cost.** None.
