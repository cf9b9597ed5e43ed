# Tiers, pins and altering a schedule

**The problem.** A model that tried 0.7.1 as a payments team wanted "every moment for 35 days, 13 monthly fulls and 7 yearly". That took
three schedules, each exporting everything again. One backup could not be kept for a legal hold. The only way to change a schedule was to drop it, and
whoever forgot the second step had no backups. The options below were reasoned, and only the chosen ones were built.

## Tiers

| Option | Why not |
|---|---|
| Label a full as monthly when it is made | A failed run on the last day leaves the month without one. A tier that is added later cannot use the fulls that exist. The label is a new format |
| Keep by age: one a month for 13 months | A schedule that was paused for a year loses all its monthlies at its first success |
| **Choose at each pruning: the newest full of each of the last N periods that have one** | Chosen. It stores nothing in the collection |

Counting periods seems to need no clock, and that was a wrong guess. Clocks that jump ahead make fulls in new periods, and each pushes a real one out of
every tier. So a full also stays until, in [running time](running-time.md), the Nth period after its own has begun. With true clocks that holds whenever N later
periods have a full, so it changes nothing. A first idea, an age of N-1 shortest periods, would let a jump take the 13th month up to 29 days early.

Deleting a month's other fulls is done on the word of the one that stays. With nightly fulls that one has been read back as the base of an earlier pruning.
After `--keep` is shortened, or a hold ends, it has not. So it is read back whenever a rival of its period goes. Reading every kept full at every pruning
would be 20 fulls a night. An unproved merge or a damaged full stays, with the period's newest dependable one beside it.

Tiers without `--keep` are refused. In restic they mean "keep only these". Here no `--keep` means "keep all", so `schedule alter --keep-yearly 7`
would then have deleted nearly everything.

`TiersTest` prunes after each of 3,285 nights and compares the kept days with a calendar, in 13 s. It drives the collection with made-up times, since
the simulator's cluster runs only about a hundred times faster than the clock. `SchedulePolicyTest` has a simulated schedule thin nine years of planted fulls.

## Pins

A pin must win or lose cleanly against a deletion, outlast a lost log, and stop 0.7.1 from pruning.

| Option | Why not |
|---|---|
| A row in the cluster | `backup delete` needs no cluster, and a recovered cluster would not have it |
| A file alone | A deleter may have listed the pins just before |
| A field in the log, with a new format number | 0.7.1 could then neither restore nor back up there. `backup reindex` would drop the pin |
| The field without a new number | 0.7.1 drops it with its next entry |
| **The file, then an entry with the field** | Chosen |

Every deletion is an entry that follows the one that its chooser read, and the chooser lists the pins after that reading. So it either sees the file, or loses its
number to the pin's entry and chooses again, or wins, and then `backup pin` fails. The field covers a stale listing on NFS and a lost file. The file has the
name of a hold and format 2. Version 0.7.1 reads every hold before it prunes, folds or deletes, and refuses that format. It still backs up and restores.

Each chooser leaves pins out, and `Eraser` checks the choice once more: no pinned id, and both ends of each pinned window still restorable. Checking only the end,
as `backup delete` does for other backups, would let a full inside the window cut its first part off.

**Cost.** Two more listings of `holds/` for each choice of a deletion.

## Altering

The call carries only the changed fields of one record, as JSON, so two operators do not undo each other, and a retry is harmless. A new option is a field of `Policy`
and a line of the command line's table. The row keeps its progress and its hold in the same commit.

A pruning pass that began under the old `--keep` could delete what the new one keeps, after the command had returned. It is now called off, and the command waits for it, for up to 5 s.
