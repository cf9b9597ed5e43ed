# A restore failed under its hold, once its first round was folded and pruned

**Found by** the simulator's `free` scenario, in its first 100 seeds. It needs a continuous schedule that prunes, and a reader in another cluster, which no other scenario had together.

**How it showed.** A standby's first load failed with "there is no complete backup ...-round0-...", although its hold was in place and its moment could be restored. Any restore could fail so. Nothing was lost.

**Cause.** The chain was a full at 15.3 s and rounds, of which the first went from 11.5 to 15.4. Incrementals that ended at 14.6 and 24.3 replaced the rounds. The hold kept all from the full on, so the
one that ended at 14.6 was rightly pruned. A reader that reopened its chain then looked for backups that cover *all* of the round, though it needs only the part after the full.

**Fix.** `Judge.present` looks for stand-ins from the chain's full on. Folding still demands the whole window.

**Test.** `FoldedRoundsTest.aHeldChainOpensAgainOnceThePartOfItsRoundBeforeItsFullIsPruned`.

**Cost.** None.
