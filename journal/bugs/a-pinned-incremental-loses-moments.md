# A pinned incremental lost some of its moments

**Found by** the tester of schedules and copies.

**How it showed.** Its own start was gone, and two fulls lay in its window. Pruning took the first, and the moments between them.

**Cause.** A pin kept the chains to the two ends of its window, and the first end had none.

**Fix.** It keeps the chain to the first moment of its window that can be restored.

**Tests.** `PinsTest.aPinnedIncrementalWhoseStartIsGoneKeepsEveryMomentThatItHad`.
