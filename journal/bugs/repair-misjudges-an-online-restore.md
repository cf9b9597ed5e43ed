# A repair revived a finished online restore, or forgot a running one

**Found by** the tester of repairs, on real processes. The second was a known issue.

**How it showed.** A revived job waited for backups that had been deleted, and every full waited for it. A forgotten one left its keys closed for good.

**Cause.** Only the job's row said whether keys had yet to be loaded.

**Fix.** Once all ranges serve, [the reconciler](../reconciling-a-refounded-group.md) asks their leaseholders. With nothing unloaded the job completes, if its backups are gone or the cluster has taken a full. Otherwise it goes on to count its rows: ending it at once failed `salvage` seed 2, which checks that count. With no job, a new one loads the state that the birth names, from the collection in `--from`. Without that option the repair asks for it.

**Cost.** None.

**Tests.** `RefoundingTest`: `aFinishedOnlineRestoreIsNotRevived` and `aForgottenOnlineRestoreGoesOn`. `OnlineRestoreLimitsTest.theKeysAreLoadedAfterARepairThatLosesTheJob`.
