# `backup delete` trusted a wider incremental that it had not read

**Found by** a tester of collections, on real processes.

**How it showed.** An incremental had a wrong bit, so its schedule kept the rounds that it covers. `backup delete` removed those
and exited with 0. The moments of 90 acknowledged writes lost their only sound copy.

**Cause.** The command read only what other backups' chains newly used. Chains already prefer the wider backup, so nothing was
new. The same went for a full that an incremental runs past.

**Fix.** [One rule for all deletions](../safe-deletion.md#what-a-deletion-must-have-read). The first draft asked for the reading before
it had checked the heirs' manifests, and so failed on a damaged one in place of saying which backup would be cut off.

**A mixed cluster.** The command needs no cluster. That of 0.7.0 still deletes in the old way.

**Test.** `SafeDeletionTest.aBackupThatAWiderIncrementalCoversGoesOnlyOnceThatIsReadBack`, and the simulator's `deletion` scenario.

**Cost.** Deleting a full that an older chain runs past now reads that chain.
