# A merged full kept an incremental whose changes it held

**Found by** `python3 -m faults.days --merge --continuous`, which had passed once in two tries.

**How it showed.** The collection grew by 12.8 MB on the last day, where 10.5 are allowed.

**Cause.** That run's files were not kept. In later runs, a listing of the collection every 2.5 s showed two things that together could pass the limit:

- A merge takes the time of the first round after it falls due, which lies inside an incremental. That incremental is kept for as long as the full. After the outage it is a long one,
  so one run's last day ended with 4.8 MB more incrementals than the day before.
- The rounds that wait to be folded swing between about 4 and 10 MB within seconds, and further on a starved machine.

**Tried, and left out.** A full that fell due together with an incremental was merged as of that incremental's time. It waited for that incremental to begin, for at most a quarter
of the time between fulls. A directed test showed that it kept no earlier changes, and the 4.8 MB were gone in one run.

But after the outage the incremental before it is still running, so the first merge began 5, 11 and 17 s late, against at most 2 s without it. The run has about that much time to spare
for the merge's proof and the pruning. On four cores both runs with it failed for want of that time, while the one without it pruned in time. That is few runs, but
it traded one way of failing for another, to save one incremental in each collection.

**Also lost.** Waiting for the incremental's end delays the proof further. Merging as of the last complete incremental keeps as many bytes as before.

**Proof of the cause.** In a later run the outage ended 6 s before the full fell due. The next incremental covered 34 s, in 11.5 MB, and ended 0.12 s after the merge's moment. So it stayed for another day.

**Fix.** Neither job waits for the other. If an incremental has already chosen an end after the full fell due, the merge takes that moment as soon as the rounds have saved it.
Otherwise the merge takes the newest saved moment, the next incremental ends there, and another follows at once. No format changes, and a leader of 0.7.1 merely keeps the incremental.

**Cost.** One more incremental for each full that does not fall due together with one. Otherwise the merge starts up to one round later.

**Another failure, seen once.** An incremental overtook a wider round, the schedule let go of that round's history, and the round failed after storing one file of 115 kB.
That file was still there when the run dropped the schedule. [A drop now deletes such files](dropped-schedule-leaves-its-unfinished-rounds.md).

**Test.** `MergingScheduleTest.noIncrementalRunsPastTheMomentOfAMergedFull`. [The journal of merged fulls](../merged-fulls.md#as-of-an-incrementals-time) lists the results.
