# Every round waited for the same troubled node

**Found by** the tester of backups, in 0.5.0.

**How it showed.** With one cut link a continuous backup stayed 13 to 25 s behind. With one node's uploads hanging it fell
minutes behind.

**Cause.** Each round began with no memory of the last, and gave work to a replica that had just failed to do it.

**Fix.** A node that gives up or refuses part of a round is the last resort of that schedule's rounds for five minutes.

**Tests.** `OneNodesTroubleTest.roundsKeepUpWhileTwoNodesCannotReachEachOther` and `roundsKeepUpWhileOneNodesUploadsAreOverdue`.

**Wrong guesses.** A test whose upload threads hung for good passed without the fix: the node then refuses new work at once. The
uploads have to end, late.

**Left.** A node that stays troubled is tried again every five minutes, and delays that round.

**Cost.** A refusal after an ordinary move of a range counts too, so rounds can be spread less evenly, and read from leaders
more often.
