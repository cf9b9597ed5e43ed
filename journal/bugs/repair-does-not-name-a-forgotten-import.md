# A repair did not name an import that it cut, if its survivors missed all of it

**Found by** a tester, on five real nodes.

**How it showed.** Stop node 3, complete an import, destroy nodes 1 and 2, start node 3, and repair. Of 8,000 rows, 6,000 remained. Neither the plan,
the report nor `job list` showed the job.

**Cause.** The report went only by jobs' rows and standing fences.

**Fix.** A job that another range saw end is [named](repair-does-not-name-an-import-that-it-cuts.md). One that only the newest backup saw running is
listed by its keys, as job 0: that backup leaves its rows out, so they can be missing from before `exact_through`. A job that nothing saw cannot be
named. Its rows lie inside the windows, and the report says from when jobs are unknown.

**In a mixed cluster** a metadata leader of 0.7.0 reports as before.

**Test.** `CompletedRestoreInRepairTest`: `itNamesTheKeysOfOneThatOnlyABackupSawRunning` and the one before it.

**Cost.** A job can be listed twice, by its id and as job 0.
