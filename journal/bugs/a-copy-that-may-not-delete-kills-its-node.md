# A copy that may not delete killed the metadata leader

**Found by** the tester of schedules and copies.

**How it showed.** With 60 days of rounds in the copy, a node with a heap of 512 MiB ran out of memory within a minute.

**Cause.** Such a copy kept listing every round, 28,800 a day, and each new round made the copier read the whole log.

**Fix.** `LeftoverRounds` unlists replaced rounds once a minute, and leaves their files. It holds one part of the log at a time, so it also shortens a log of 0.8.0 before anything reads that whole. A new round is planned from the newest chains alone. If the copy gets the right to delete later, it takes the leftover files of 200 rounds a minute. Those whose replacements it has pruned by then stay. Reading only recent scopes would not have been enough: restores from the copy read its whole log too, and every entry names each part of it.

**Tests.** `CopierTest.aCopyThatMayNotDeleteUnlistsItsReplacedRounds`, `onceItMayDeleteItTakesTheUnlistedRoundsSomeAtATime` and `aLogFullOfReplacedRoundsIsShortened`.
