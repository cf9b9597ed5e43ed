# Undoing an import from before an upgrade revived deleted keys

**Found by** a tester of [taking versions back](../taking-versions-back.md), on real processes. No release had it.

**How it showed.** On 0.7.0, 6,000 keys were deleted and imported again. The command died, and its job outlasted `history.retention`. After an upgrade the job was
cancelled. The 812 keys that it had loaded were then live, with their deleted values. That showed in two of five runs.

**Cause.** Removing a load's versions is right only if those beneath them are still there. 0.7.0 holds them only for a rollback. Its GC joined the newer runs, and
dropped each delete that an imported row had replaced. The deleted values stayed in the oldest run, which is seldom rewritten.

**Fix.** A job's baseline notes whether the upgrade had ended before its first row. If not, a restore or an import is undone by deletes, as in 0.7.0.

**Not chosen.** Going by the GC threshold needs no note, but would write deletes just when a full disk has ended the job's hold. Clearing the span would lose history that is still retained.

**In a mixed cluster** the note is never written, and no versions are taken back.

**Tests.** `UndoingTest.aRestoreFromBeforeAnUpgradeRevivesNoDeletedKey` drops the deletes by hand, since simulated nodes all have today's store. `aLaterOneLeavesNoVersionOverTheDeletes` covers the other case.

**Cost.** Such a job's rows stay on the disk for one retention.
