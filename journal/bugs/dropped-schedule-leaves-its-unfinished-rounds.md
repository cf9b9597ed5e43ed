# A dropped schedule left its unfinished rounds

**Found by** `python3 -m faults.days --merge --continuous`, once. A tester of backups traced it.

**How it showed.** An incremental overtook a wider round, which failed after storing one file. That file was still there when the run dropped the schedule 15 s later, and stayed.
On real processes, a drop while an import waited for the schedule left the 2.2 MB that had been exported of it. That costs room, and gives no wrong answer.

**Cause.** Only folding and pruning delete the files of an unfinished round or of a load's export, and both end with the schedule. So every drop during a round left some.
A wider round's files wait longest. By the code, later rounds of the same width do not replace it: it takes an incremental that passes its end, and one more fold.

**Fix.** Ten seconds after the drop of a continuous schedule, `DroppedRounds` deletes the cluster's rounds and loads' exports that have no manifest. It leaves them to a new continuous schedule of that collection.
It also deletes nothing in another cluster's collection, or in one that no longer reaches as far as the schedule had saved.

**What is left.** It tries once. The files stay if the metadata leader changes within those seconds, the destination is down, or an upload ends later. `backup verify` names them, and `backup delete` removes them.

**Not chosen.** Deleting a round's files as it fails would race with the next try, which can have the same id. Trying until it succeeds would keep a dropped schedule at work on its destination.

**A mixed cluster.** No format changes. A metadata leader of 0.7.0 leaves the files.

**Tests.** `DroppedRoundsTest`, and `LargeLoadTest.droppingTheScheduleDeletesTheRowsThatItHadExported`. The many-days test was not run again.

**Cost.** One listing of `data/` after a drop, and two entries in the log for each export that is deleted. Not measured.
