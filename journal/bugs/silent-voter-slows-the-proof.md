# One silent voter slowed the proof of a merged full

**Found by** reading, in search of why a proof took 67 s beside a restarting node in [the many-days run](../merged-fulls.md).

**How it showed.** In the simulator, with one of three nodes not answering the audit, a merged full of 20 small ranges was still unproved after 25 s.

**Cause.** Each page waited ten seconds for every voter, although a majority makes a sample. The leader also asked no node for samples until all had answered its last call.

**Fix.** Once a majority agrees, a sample waits one more second. A voter that still owes an answer is not asked for the next pages. If its late answer differs, the audit's own walk
goes there next. The leader asks each node by itself.

**A mixed cluster.** The calls are unchanged, and nodes of 0.7.0 wait as before.

**Test.** `MergingScheduleTest.aPassDoesNotWaitOnEveryPageForAVoterThatIsSilent`. A late answer that differs has no test.

**Cost.** During a pass, a replica that takes longer for a page than the pass does is compared on fewer pages.
