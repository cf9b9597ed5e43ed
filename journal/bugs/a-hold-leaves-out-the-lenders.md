# A hold left out the lenders of its borrowed full

**Found by** the tester of online restores.

**How it showed.** After a second failover, `backup delete` took the first cluster's newer full from under an online restore, since an older one led to the same moment.

**Cause.** A hold names one cluster, and a deletion looked only at the holds on the deleted backup's own.

**Fix.** `HeldTimes` extends a hold that reaches a borrowed full to all of the lender's backups. That is on the deleter's side, so it also covers merges, and the holds of 0.8.0. A lender's old backups stay until the reader has moved on to a real full.

A look for the same mistake found that pruning took a held full in favour of another of the same moment, such as the merge of a borrowed one. It leaves every full from the hold's time on.

**Tests.** `HoldRaceTest.aHoldOnABorrowedFullKeepsWhatEveryLenderHasLent` and `aHoldKeepsItsFullBesideAnotherOfTheSameMoment`.
