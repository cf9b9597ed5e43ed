# A repair brought back the rows of a cancelled restore

**Found by** a tester, on real processes. One replica stopped in the middle of a job, the job was cancelled, and the other two were lost.

**How it showed.** After a cancelled import, 20,227 of its keys were live again. The backups had none of them, and went on differing from the cluster.
After a cancelled `restore --replace`, 20,472 of 60,000 keys had the rolled-back value, in place of writes from before `exact_through`.

**Cause.** The repair lifted the fence that still stood on the survivor, and kept the rows behind it. The undoing was in lost entries. Backups could
not make up for it, since an import into an empty span is undone by clearing that span, which makes no versions.

**Fix.** The builder is told of the restores that have been undone. If the survivor still has the fence of one and the backups are newer, the span comes
from them alone. Otherwise the restore's rows are dropped from the log's tail, and those in the store are covered with the values that they replaced.
Covering them in both cases would keep more history, but a wider incremental that exports the period again would then differ from its rounds.

**Test.** `CancelledRestoreInRepairTest`.

**Cost.** Such a survivor is not used if the restore began before the retained history, since the former values may have been collected.
