# A former owner pruned after a take-over

**Found by** the tester of backups, in 0.5.0.

**How it showed.** Its schedule was paused, but when its metadata leader restarted it deleted its old backups.

**Cause.** Pruning never asked who owned the collection.

**Fix.** `Pruner` asks before it starts, and again once its intent is visible. Folding asks too.

**Tests.** `SafeDeletionTest.aFormerOwnerPrunesNothing`.

**Cost.** Reads of the identity in each pass.
