# A refounded metadata group lost track of restores

**Found by** following up [a repair that undid a restore](repair-undoes-a-revived-restore.md), and reproduced on simulated nodes.

**How it showed.** `range repair` rebuilt the group from a replica that had been away.

| It had missed | What followed |
|---|---|
| All of a restore, during which an incremental was taken | The next incremental completed, and the chain had 114 of the 120 restored keys |
| The start of a restore that was still running | The keys stayed closed, with no job to cancel |
| A restore's end | The job ran for ever against its own lifted fence, or the repair asked to cancel it |
| The end of `init --restore` | The repair was refused, since the cluster had "yet to be restored" |

**Cause.** Only the backups were asked what had become of a job, and only for lost ranges. A backup leaves out a running restore's rows, and only the job's row tells the next one to take them in.

**Fix.** The ranges' fences know. A lifted one has the job's end, and its token says whether the job was undone. `RefoundedJobs` amends the jobs' rows in the batch that
refounds the group. Doing it in the new leader would race with the coordinator, which could begin to undo a job that had completed.
A job with no row, or with too little in it, is forgotten: the repair lifts its fences, names it unless it had ended, and ends the chains of backups.
A restarted survivor may have the lifting only in its log. The repair then asks to cancel the job, whose undoing could never begin, so it is forgotten too once the ranges serve.
A lifted gate, or a backup that the cluster took itself, shows that it was restored.

Making up a row for a forgotten job would save the full backup. But its fences give neither its mode nor the exact window that earlier manifests have.

**Test.** `CompletedRestoreInRepairTest` and `RestoredClusterInRepairTest`. With continuous backup in place of the two incrementals, the test lost no key; why was not looked into.

**Cost.** A new full after a forgotten restore. With no replica of the group left, that is after any restore that the cluster ever ran.
