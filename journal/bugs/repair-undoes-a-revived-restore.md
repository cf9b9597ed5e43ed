# A repair can undo a restore that had completed

**Open.** Found by reading, and not reproduced.

**How it would show.** The metadata group is rebuilt from a survivor that missed a restore's end. A range's survivor has every row of that restore, and is sealed
past both its end and the newest backup, but has not logged the lifting of its fence. The repaired range lacks those rows, and the backups have them.

**Cause.** `RevivedRestores` ends such a job as failed, since its outcome is not on record. `JobsInRepair.undoingIn` takes every failed job as undone.

**A fix to try.** Give `Undoing` the job's end, and reverse nothing in a survivor that is sealed past it. Such a survivor has applied the undoing, if there was any.
