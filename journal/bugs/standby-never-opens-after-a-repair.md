# A standby whose metadata was set back never opened

**Found by** the tester of repairs, on real processes.

**How it showed.** The survivor had missed four rounds. `job promote --at-once` never returned, and the job could no longer be cancelled.

**Cause.** The job fixed its end at the old round's time, and lifted a token that the ranges had replaced.

**Fix.** [The reconciler](../reconciling-a-refounded-group.md) raises the job's round to the highest one seen, and marks its keys as of any time. No promotion, reversal or relay passes until a comparison with the backups has made them exact. The job can be cancelled meanwhile.

**Cost.** That comparison reads a whole chain, and `--at-once` needs the collection for it.

**Test.** `RefoundingTest.aStandbyWhoseRoundsAreLostOpensWithExactKeys`.
