# A recovery failed when its source changed key

**Found by** reading, and shown by the tester of suspicions about backups.

**Cause.** Folding ignored holds, since a reader goes on with the wider backup. It cannot if that has a later key.

**Fix.** A held round of an earlier key stays until the hold has passed it or is released. A restore that cannot write a hold
is not helped, and `status` warns of that already.

The second tester of backups then showed a restore failing if its round had been folded before the change. The wider round with the
old key was held, but the restore chose the incremental that reached furthest. It now prefers a replacement that its key opens.

**A wrong guess.** The first script for this bug came to stop at its wait for the rounds to be folded. That is the fix at work: they are
held. A copy that waits for later rounds to go fails on 0.5.0 and passes now, and sees the held ones go after the restore.

**Tests.** `FoldedRoundsTest.aHeldRoundStaysIfOnlyALaterKeyOpensItsReplacement` and
`aReaderWhoseRoundWasFoldedTakesTheReplacementThatItsKeyOpens`.
