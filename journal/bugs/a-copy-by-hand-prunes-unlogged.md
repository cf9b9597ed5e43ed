# `backup copy --keep` deleted without an audit line

**Found by** the tester of operations.

**How it showed.** It pruned the copy, and no audit log named that.

**Cause.** Each caller of the pruner wrote its own lines, and this one only printed.

**Fix.** Pruning takes a `Sanction`, which hears of each batch before and after. The command logs to the account's file, and prunes nothing if it cannot. Folding rounds loses no moment, and is not logged.

**Tests.** `CollectionCommandsTest.aCopyIsPrunedOnlyWithALineInTheAuditLog`.
