# A repair opened a standby that nobody had promoted

**Found by** the tester of repairs, on real processes.

**How it showed.** A standby lost all metadata voters. After `range repair` it answered with stale values, and confirmed writes beside its source. A former source in that state could be reopened with a mixture of keys, or with what a cut-off erasure had left.

**Cause.** A repair lifts the fences of forgotten jobs, and only that fence kept a standby shut. The guard of `reopen` took one live key for all.

**Fix.** [The reconciler](../reconciling-a-refounded-group.md) closes the cluster first, if the nodes knew it as a standby or a forgotten fence stands over the least or greatest keys. `reopen` is refused if it had been closed before that job, or if the job was being undone.

**Cost.** Such a standby must be formed anew, or rejoin.

**Tests.** `RefoundingTest`: `aStandbyWhoseJobIsLostStaysShut`, `aFormerSourceWhoseStandbyJobIsLostCannotBeReopened` and `anErasureThatIsCutOffIsNeverServed`.
