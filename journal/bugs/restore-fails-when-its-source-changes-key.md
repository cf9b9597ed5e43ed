# A recovery failed when its source changed key

**Found by** reading, and shown by the tester of suspicions about backups.

**Cause.** Folding ignored holds, since a reader goes on with the wider backup. It cannot if that has a later key.

**Fix.** A held round of an earlier key stays until the hold has passed it or is released. A restore that cannot write a hold
is not helped, and `status` warns of that already.

**Test.** `FoldedRoundsTest.aHeldRoundStaysIfOnlyALaterKeyOpensItsReplacement`.
