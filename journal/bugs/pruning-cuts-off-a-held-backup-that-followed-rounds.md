# Pruning cut off a held backup that followed rounds

**Found by** a tester of the fixes to collections, on real processes of f15fc139. 0.7.0 does not have it.

**How it showed.** An incremental was taken by hand beside continuous backup, and put under a legal hold. Once `--keep` had passed it, it could not be restored.

**Cause.** [Pruning past a hold](legal-hold-on-one-backup-stops-all-pruning.md) kept only the backups that end before the held one. The rounds that it followed
had been folded into an incremental that ends after it.

**Fix.** Pruning also keeps the chain that a restore of the held backup would read.

**Test.** `BucketRulesTest.aHeldIncrementalKeepsALaterOneThatHasReplacedTheRoundsBeforeIt`.

[Another bug](schedule-exports-a-pruned-period-again.md) hid this one in the first two tries.
