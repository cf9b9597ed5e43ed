# One incremental that was noted as damaged stopped all folding

**Found by** reading, and then shown by a test.

**How it showed.** An incremental had been read back, and was then noted as damaged. No round was deleted any more, not even those that other incrementals replaced.

**Cause.** The note was looked at only after the choice, and a deletion goes whole or not at all.

**Fix.** The choice leaves out the rounds that a noted backup would replace.

**A mixed cluster.** The metadata leader decides.

**Test.** `FoldedRoundsTest.anIncrementalThatIsNotedAsDamagedKeepsOnlyItsOwnRounds`.

**Cost.** A few more listings for each fold.
