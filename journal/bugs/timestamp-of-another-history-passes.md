# A former cluster's timestamp passed for this cluster's

**Found by** testers of 0.7.1, who recorded it as beyond fixing, and again by a review of such proofs.

**How it showed.** A cluster ran on after a second had been restored from its backup. A consumer took `resolved` from the first to the second, and went on over 50 writes
that the second never had. The same happened after a repair whose survivors' clocks were behind the lost nodes'. Scans and `UnchangedSince` took such timestamps too.

**Cause.** Only the time before a restore's end, or inside a repair's window, was refused. A later timestamp did not say whose it was.

**Fix.** Each branch of history [ends its timestamps in a tag](../ledger-of-history.md), and a cluster refuses those of the branches that it left or came from.

**In a mixed cluster** there are no tags, and no fork is recorded, until the upgrade is final.

**Test.** `ForkedHistoryTest`, `BreaksInHistoryTest`, `FeedInRepairTest`, `BranchesTest`, and the `untimed` scenario, which reads as of lost writes.

**Cost.** After a fork, a time from a program's own clock must be in whole microseconds.
