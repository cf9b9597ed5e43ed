# Every round waited for the same troubled node

**Found by** the tester of backups, in 0.5.0.

**How it showed.** With one cut link a continuous backup stayed 13 to 25 s behind. With one node's uploads hanging it fell
minutes behind.

**Cause.** Each round began with no memory of the last, and gave work to a replica that had just failed to do it.

**Fix.** A node that gives up or refuses part of a round is the last resort of that schedule's rounds for five minutes. Among
such nodes, the one whose trouble is newest comes last.

**Tests.** `OneNodesTroubleTest.roundsKeepUpWhile*` and `roundsAvoidTheNodeWhoseTroubleIsNewestOnceAllHaveHadSome`.

**Fixes that failed.** At first a node was either a last resort or not, which failed once the sound nodes had had a setback too.

After that the case still failed now and then, with a lag of 63 s: stalls of 20 and 40 s in a row. By reading, the S3 client's
timeout and the node's own race at 20 s. If the client's came first, the node counted the outage from then, kept its work, and
tried again for 40 s. An outage now counts from the start of the attempt that failed
(`aRoundWaitsOnlyOnceForAnUploadThatTimesOutByItself`).

**Wrong guesses.** The ranking of setbacks was blamed for the 63 s. It was a real fault, but not that one.

A test whose upload threads hung for good passed without the fix: the node then refuses new work at once. The
uploads have to end, late.

**Left.** A node that stays troubled is tried again every five minutes, and delays that round.

**Cost.** A refusal after an ordinary move of a range counts too, so rounds can be spread less evenly, and read from leaders
more often.
