# A restore has no hold in its first step

**Found by** the tester of old leads. It had been suspected in 0.5.0.

**How it shows.** Another cluster restores a moment that passes the source's `--keep` while the job still prepares. The source prunes that backup, and the restore
fails cleanly. Nothing within `--keep` is lost.

**Cause.** `RestoreHolds` goes by the job's plan, which is committed only at the end of that step.

**Fix.** The step writes a hold as soon as it has chosen its chain from the manifests. It waits for that write for at most two seconds, since in a disaster it may hang.
A refusal or a cancel releases the hold. No row records it, so it lasts only ten minutes at a time: a later coordinator may not know of it.

**In a mixed cluster** a coordinator of 0.7.0 writes no such hold.

**Tests.** `RestoreResourcesTest.itHoldsItsBackupBeforeItReadsAnyOfIt` and `aRefusedRestoreLeavesNoHold`.

**Cost.** One more write. A backup that is pruned between the choice and that write still fails the job cleanly, as it would have refused it a moment later.
