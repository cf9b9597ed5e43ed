# Continuous backup stalled after an import

**Found by** a tester of imports and restores, on real processes of 0.7.0.

**How it showed.** 150 MB were imported with `export.rate` at 5 MiB. The lag was 2 s during the import, and then climbed to 33 s.

**Cause.** No moment after the keys open can be restored before all their rows are saved. So the first round after that exported the whole import,
and no other could count meanwhile. Restores of a prefix and rollbacks took the same path.

**Fix in 0.7.1,** which made requests wait for an export, and [was replaced](../keys-open-before-their-backup.md). The rows are exported before the keys open. After its last write the job waits, while `Openings` exports its span within `export.rate`, behind
the rounds, which go on without those keys. The files then become part of one ordinary incremental, which takes a round's place and ends exactly as the keys open.
It also reads the span for versions since the export, as a frozen node may repeat a load, and fails if there are any. Whatever fails, an ordinary round exports the rows as before.
A job whose rows one node can export in three seconds does not wait.

**Cost.**

- Under continuous backup, a large job's keys stay closed for as long as their export takes. Jobs take turns at that, and a new coordinator starts the export again.
  A low `export.rate` lengthens the wait in proportion, and a change feed's `resolved` stands still for as long.
  The wait ends if the schedule is paused or dropped, once its lag passes 30 s, or when no rows were stored for 30 s.
- That incremental is no round, since a round's id names its window, and a file's encryption depends on its name. So it is not folded, and the rows are stored twice until it is pruned.
- Pruning lists `data/` at each pass while such a job is on record, to delete the files of exports that were given up.

**A review of the first version found** four faults:

- If the export's first call to the destination hung while rounds went on, the keys stayed closed for good. Uploads that fail are different: they hold up the rounds too.
- A rollback that had written everything could pass `history.max-hold`, or meet a nearly full disk, while it waited. It then failed and was undone. Now it opens its keys.
- An export that was unfinished when its job opened the keys without it still took a round's place. The catalog's check for holes refuses such a backup, so no test shows harm.
- A step that was tried again joined the queues again. With two schedules, two jobs could then wait for each other. This one is from reading the code, and has no test.

**What is left.** The lag still grows once if the wait ends early, or if the coordinator or that incremental fails in the moment between the opening and its manifest.
And `export.rate` counts rows that are scanned. In a first version of the test, rollbacks wrote 1.6 MB within one round at an `export.rate` of 4 KiB. The round in which
they began then waited for that rate, though it saved none of their rows. We take it that it passed them in blocks which they shared with older rows. The test now sets `restore.rate`, to four times `export.rate`.

**A mixed cluster.** Jobs do not wait until every node runs 0.7.1, since a repair under 0.7.0 would not bar the unfinished incremental. Any release reads it.

**Tried.**

| Option | Why it lost |
|---|---|
| Rounds save a load's rows as they come | Built. The lag stayed where the import is faster than `export.rate`. A full during the load lacked its early rows, and nothing took a cancelled job's rows out again |
| Let that round pass `export.rate` | Breaks the throttle's promise |
| Open the keys, and let backups leave them out for a while longer | Those moments would not be exact |
| Save the rows in a backup that ends before the keys open | No rule makes a chain pass through it |

**Tests.** `ImportTest.continuousBackupOfOtherKeysGoesOnAfterIt`, and `LargeLoadTest` for restores, rollbacks, a cancellation, a new coordinator, an outage, a hung call, a paused job, a paused or dropped schedule, an expired hold and a late load.
The size from which a job waits is a knob, so some seeds of the simulator take this path.

**A lead.** A tester once saw a false error in the log, that a page of a backup differed, when it cancelled a rollback during this wait. `status` did not warn, and later
fingerprints matched. The erase probably raced the export's confirmation. It has not been repeated, and has no test.
