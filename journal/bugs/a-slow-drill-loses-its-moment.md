# A drill began anew for a worker, and a slow one lost its moment

**Found by** `python3 -m harness.faults.days --all-options`.

**How it showed.** In four days only one drill ended. Once, with `--keep 70s` on starved cores, a drill failed because its moment had been pruned.

**Causes.** When a worker appeared, the nodes' tasks went to it, a drill's restore included. That lost 26 s of work in one run, and the worker was killed before it had made up for them.
And a drill has no hold in the collection until its restore begins, or between two tries.

**Fix.** A restore stays on a live node, since its sample is chosen already. A schedule prunes nothing that its running drill may have chosen.

**A mixed cluster.** No format changes.

**Tests.** `ScheduledDrillTest.aRestoreOnANodeDoesNotBeginAgainWhenAWorkerAppears` and `aDrillThatStartsLateStillFindsItsMoment` failed before.

**Cost.** A drill that hangs keeps backups until it is given up, after a day.
