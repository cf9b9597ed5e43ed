# A former source that was restored from its own backups took real writes

**Found by** the tester of the fix for [drills on a former source](drill-on-a-former-source-takes-real-writes.md). An idle Java client wrote to it, beside its successor.

**Cause.** The mark that keeps earlier clients out was set only for another cluster's backups.

**Fix.** Every restore that opens a closed cluster sets it. `reopen` clears it too, since such a cluster is nobody's successor.

**Test.** `EarlierClientsTest.soDoesOneThatIsRestoredFromItsOwnBackupsUntilItIsReopened`.
