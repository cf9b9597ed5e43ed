# A repair gives a revoked user its rights back

**Open.** **Found by** a tester of named users, on real processes of 0.7.0.

**How it showed.** One node of three was stopped during `user revoke`. The other two were then lost. After `range repair`, the
user's read and write were served. Neither the plan, the report nor `status` mentioned users.

**Cause,** from reading the code. `Refounding.amendments` takes the newest settings that survive. They hold the users, and nothing
marks those as doubtful. No fix has been made.

**Test.** `UsersTest.aRepairFromANodeThatMissedARevocationKeepsItOrTellsTheOperatorToCheckUsers` is expected to fail.
