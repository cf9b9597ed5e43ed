# A successor forgot the claim that it owed when its metadata leader changed

**Found by** the tester of the fixes for roles. It was declared while the collection was away, and restarted. When collection and source returned, both clusters took writes.

**Cause.** That a claim was owed was only in the leader's memory.

**Fix.** It is a row, once the upgrade is final.

**Test.** `ClaimsTest.alsoIfItHasRestartedMeanwhile`.
