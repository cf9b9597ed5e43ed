# A round that an operator deleted left a gap

**Found by** seed 11 of the `collection` scenario, and traced by a tester of time and schedules, on real processes.

**How it showed.** While a collection's first encrypted full ran, the operator deleted the newest plain round. The schedule noticed, and held
that round's history again. Yet its 3 s could never be restored.

**Cause.** A job with history moved the hold to its own end, even if its window began later than the hold. The history was collected before
the next survey of the collection.

**Fix.** A job moves the hold only if its window joins on to it. Otherwise the survey finds what is left, and another backup saves it.

**A mixed cluster.** The metadata leader decides, and the rows are unchanged.

**Test.** `KeyChangeTest.theMomentsOfABackupThatIsDeletedDuringTheFirstEncryptedFullAreSavedAgain`. It shows the bug only if the store is away just after
the full. Seed 11 is back in CI, but proves little: other changes had already shifted its timing.

**Cost.** None.
