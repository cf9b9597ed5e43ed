# A repair undid a restore that had completed

**Found by** reading, and then reproduced on simulated nodes: all 120 restored keys were gone, and the backups had them.

**How it showed.** The metadata group was rebuilt from a survivor that had missed a restore's end. A range's survivor had every row of that restore, and was sealed
past both its end and the newest backup, but had not logged the lifting of its fence.

**Cause.** The repair knew two fates, and guessed where it knew neither. `RevivedRestores` recorded such a job as failed, and every failed job counted as undone.
A job that the metadata survivor had never heard of counted as completed, so the rows of a cancelled one came back.

**Fix.** Such a job ends in the state `unknown`, and a builder is told each job's `Fate`. One without a record is unknown too. For a fence of unknown fate:

| The survivor | The repair |
|---|---|
| Is older than the backups | Takes the span from them alone, since they have whatever became of the job |
| Has seen the undoing begin | Finishes it |
| Otherwise | Keeps its rows. The report names the job, unless that is known to have ended by `exact_through` |

Reversing nothing in a survivor that is sealed past the job's end would have mended this one case. But `failed` promises that a job has left no rows.

**Test.** `CompletedRestoreInRepairTest`.

**Cost.** A program that polls a job has one more final state to know, though only after the metadata group was lost.
