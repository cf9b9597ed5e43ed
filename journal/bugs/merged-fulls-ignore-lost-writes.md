# Merged fulls ignored the notes of lost writes

**Found by** reading, and then shown by a test.

**How it showed.** It takes a chain that [0.7.0 led on from lost writes](new-schedule-follows-a-backup-with-lost-writes.md).

| Case | Effect | Fix |
|---|---|---|
| A full had been merged for a later moment | It restored a state that never existed, and could replace its inputs | It gets a note of its own. Restores and merges refuse it, nothing is deleted in its favour, and the schedule takes a full |
| A full was merged for the noted backup's own moment | Later moments were restored through it | It inherits the note |
| A merge went round the noted backup | `backup verify` and pruning compared it with the chain through that backup, and said that it differed | They go the same way round |

**Cause.** Only the choice of a chain read the notes, and it looked no further back than the chain's full.

**A mixed cluster.** Notes are written once all nodes are upgraded. Commands of 0.7.0 ignore them.

**Tests.** `MergeTest.aMergeThatWentRoundLostWritesIsComparedWithTheSameWayRound`, and the one after it.

**Cost.** One listing for a restore of a full alone, and for each part of a merged full that is read back.

**Left.** A merged full whose inputs are gone cannot be traced. Only its proof can find the lost writes, while they are live.
