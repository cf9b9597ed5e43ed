# A repair left an online restore's keys out, and the job completed

**Found by** the tester of repairs, on real processes. [The first fix](repair-plan-trusts-an-unfilled-survivor.md) covered the survivors of its scripts. Reading for the same mistake found the rest.

**How it showed.** A span without a survivor needed `--accept-empty`, although the job was still loading it. It then had nothing unloaded, so the job ended `complete` without its keys.
A survivor that had missed the opening passed for exact and empty once the job's row was gone. One with unloaded keys waited for an ended job's backups, although the cluster's own had those keys.

**Cause.** What a survivor holds was judged by its seal and by the job's row.

**Fix.** It is judged by its own fences. Keys behind a gate that no restore has reached count as missing, whatever the seal. Missing keys come [from the cluster's own full](../survivor-beside-a-full.md), or from the job.
With neither, a survivor that has missed the whole restore counts as none. A span without a survivor or a backup starts unloaded while the job runs.

**Cost.** None.

**Test.** `OnlineRestoreInRepairTest`.
