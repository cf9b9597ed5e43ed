# Pruning left a held backup to a damaged full

**Found by** a tester of the fixes to collections, on real processes of f15fc139. 0.7.0 does not have it.

**How it showed.** A schedule's incrementals ran past a full with a wrong bit. One was under a legal hold, and could be restored through the full before.
`--keep` deleted that older chain, even after `backup verify` had noted the damage.

**Cause.** [Pruning past a hold](legal-hold-on-one-backup-stops-all-pruning.md) read back only the newest full that had come of age, and not the one that it left to the locked backup.

**Fix.** Before the backups below such a full go, it is read back too. If it is damaged, nothing is deleted, as with any other heir.

**Cost.** Where locks outlast `--keep`, each deletion can read two fulls.

**Test.** `BucketRulesTest.aHeldIncrementalIsNotLeftToADamagedFull`.
