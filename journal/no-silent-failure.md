# No silent failure

**The problem.** Three trials of 0.7.1 ended without backups or without pruning, and no alert fired: [a schedule that never succeeded](bugs/a-schedule-that-never-succeeds-fires-no-alert.md),
[a yearly schedule](bugs/a-yearly-schedule-hides-that-backups-stopped.md) and [a forgotten standby](bugs/a-hold-stops-pruning-unannounced.md).
So every rule was read for the states in which its metric is 0 or absent. `deploy/alerts-test.yml` has each state.

| Rule | Silent when | Now |
|---|---|---|
| Backup overdue | There never was a success. It also paged all year for a yearly schedule | The cluster says how long a backup has been due by the schedule's own timetable |
| Continuous backup behind | Before the first full | The lag is the schedule's age until then. A healthy first full that takes hours pages too: the cluster has no backup, and 0.7.1 paged as it ended |
| Backups stopped | Any schedule ran, however rare; or there never was one | See below. `NoBackups` and `NoFirstBackup` are rules only, so that a trial cluster's `status` stays quiet |
| Standby behind | During its first load, and after its job had failed | Two more gauges. The lag stays 0 then, since scripts wait for it to become positive |
| History held too long | Once the hold had been given up, leaving a gap | Any warning about a schedule that lasts half an hour is a ticket |
| Metadata down, and all rules about the cluster | No node could be scraped. That gave only a ticket for each node | `ClusterSilent` pages |
| Writes slow | No write was answered, so the p99 was NaN | `WritesRefused` |
| Certificates, disks, ranges | Only while one of the two rules above pages | Unchanged |

## When have backups stopped?

| Option | Why not |
|---|---|
| The next run is over a day away | A cluster with one weekly schedule would warn for ever |
| Compare with the jobs on record | They are forgotten after 14 days, and the alarm with them |
| An alert on a series that has vanished | It ends with the rule's look-back, and `status` stays silent |
| **Remember how often the dropped schedule ran** | Chosen. One row, which creating, retiming or resuming any schedule clears |

The row waits for the upgrade to be final, since 0.7.1 would not clear it.
