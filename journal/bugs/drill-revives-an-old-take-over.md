# A drill revived a take-over that had never ended

**Found by** the tester of switchovers, by reading. A cluster that had been switched over to and back, and was then promoted for a drill, declared itself the successor and took the collections from the source.

**Cause.** The row of the unfinished take-over matched any later birth from the same source.

**Fix.** The row is deleted when the cluster is a standby again.

**Test.** `SwitchoverEndTest.aTakeOverThatNeverEndedIsNotRevivedByADrill`.
