# A legal hold on one backup stops all pruning

**Found by** a tester of collections, on real processes of 0.7.0.

**How it showed.** One full was held, and a schedule with `--keep 5s` took 13 more. All 14 stayed. Without the hold, three were
left.

**Cause,** from reading the code. `Pruner.choose` accepts a base only if every older backup is unlocked. That suits retentions,
which end oldest first, but not holds.

**Fix.** A lock no longer decides which full is the base. Pruning leaves out each locked backup and those before it, back to a usable full,
and deletes the rest.

**Tests.** `BucketRulesTest.aLegalHoldOnOneFullLetsLaterBackupsBePruned` and `aLegalHoldOnAnIncrementalKeepsOnlyWhatItBuildsOn`.
