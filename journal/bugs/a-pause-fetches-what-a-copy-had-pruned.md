# A pause made a copy fetch all that it had pruned

**Found by** the tester of schedules and copies.

**How it showed.** After `schedule pause` a copy grew from 3 fulls to 21.

**Cause.** A pause gave the copier a retention of everything, which also chose what to fetch.

**Fix.** The retention stays, and the copier gets no sanction to prune.

**Tests.** `ScheduledCopyTest.aPauseFetchesNothingThatTheCopyHasPruned`.
