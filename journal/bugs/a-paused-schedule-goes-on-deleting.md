# A paused schedule went on deleting

**Found by** the tester of schedules and copies.

**How it showed.** An operator gave a too short `--keep`, and paused the schedule while its store stalled. When the store came back, five of eight backups went.

**Cause.** A pass read the schedule once, as it began. Only `alter` called it off, and gave up waiting after five seconds. Nothing stopped the pass of a replaced leader, or an entry that was already on its way.

**Fix.** [One way to delete](../one-way-to-delete.md) describes the permits. They cost a commit a second while a pruning deletes, and one more choice before it. A command fails with `UNKNOWN`, having changed the schedule, if an entry is in doubt and the store does not answer.

**Tests.** `StoppedPruningTest`.
