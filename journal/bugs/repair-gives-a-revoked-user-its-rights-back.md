# A repair gives a revoked user its rights back

**Found by** a tester of named users, on real processes of 0.7.0.

**How it showed.** One node of three was stopped during `user revoke`. The other two were then lost. After `range repair`, the
user's read and write were served. Neither the plan, the report nor `status` mentioned users.

**Cause.** `Refounding` took the newest surviving rows for the truth. An old retention and a dropped schedule came back likewise, and
erased history and backups.

**Fix.** The refounded group [suspends every user, holds the history and prunes nothing](../doubt-after-a-repair.md#orders) until the operator confirms each.
No range is planned until every node has those settings.

**In a mixed cluster** a node of 0.7.0 takes a suspended user for one without rights. A leader of 0.7.0 keeps the hold but prunes. A node of 0.7.0 that
refounds the group still has the bug.

**Test.** `UsersTest.aRepairFromANodeThatMissedARevocationServesTheUserOnlyOnceItIsSetAgain`. `RepairTest`: `aRetentionThatHasGoneBackErasesNoHistoryUntilItIsConfirmed`
and `aDroppedScheduleThatComesBackPrunesNothingUntilItIsResumed`.

**Cost.** Named users stop, in healthy ranges too, even if no change was lost. Disks and collections grow until the operator confirms.
