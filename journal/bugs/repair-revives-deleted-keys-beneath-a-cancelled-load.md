# A repair revived deleted keys beneath a cancelled load

**Found by** reading, and shown in the simulator. It was not tried on real processes.

**The suspicion.** A repair clears the rows of an undone restore or import from its survivor (`Heirs.leftToUndo`). It does not ask whether the job
[began on 0.7.0](undone-import-of-070-revives-deleted-keys.md), whose GC may have dropped the deletes beneath those rows.

**Why that is mostly harmless.** A row replaces nothing for good until the store's GC threshold has passed it, and the threshold is saved with each compaction. A survivor is
[not used](repair-brings-back-a-cancelled-restore.md) if the job's fence is older than its threshold.

**How it showed.** The metadata group was lost too, and the cancel was only in the tail of the survivor's log. Five deleted keys were live again.

**Cause.** That check looked at the stored state, where the job's fate was unknown. The new ranges were made from the state after the tail, where it was undone.

**Fix.** The check looks at both. It passes a job whose rows are only in the log.

**Not chosen.** The job's note that the stores kept its history would save more survivors, but here it is lost with the job's row.

**A mixed cluster.** Only the survivor's node decides this, and no format changes.

**Tests.** `CollectedDeletesInRepairTest` has both cases, and drops the deletes by hand. `norIfOnlyItsLogKnowsOfThat` fails without the fix.

**Cost.** Such a survivor is given up for the backups, or for `--accept-empty`, as it already was once it had applied the cancel. That includes one whose store did keep the deletes.
