# An incremental by hand built on noted damage

**Found by** reading, and shown by a tester of the fixes to schedules, on real processes.

**How it showed.** `backup verify` had found the only full damaged. `backup create --incremental` then completed without a warning, and could not be restored.

**Cause.** Only [schedules](schedule-builds-on-a-full-noted-as-damaged.md) had learned to read the notes.

**Fix.** It is refused if every chain to its start has a noted backup, as it is after a gap.

**An option that lost.** Going on, as a schedule does. A schedule also starts a full, but a script sees only the exit status.

**A mixed cluster.** The metadata leader decides.

**Test.** `DamageNotesTest.anIncrementalByHandNeedsAChainWithoutNotedDamage`.

**Cost.** One more listing. A planned failover needs a new full first, although its standby may be past the damage.
