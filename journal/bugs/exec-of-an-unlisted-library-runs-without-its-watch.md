# With Valkey GLIDE, `EXEC` ran without its `WATCH`

**Found by** the tester of outside programs, with GLIDE 2.5.2 for Node.js.

**How it showed.** The connection broke after a `WATCH`, and another client took 70 of 100. The watched debit of 60 committed, and the program saw no error.

**Cause.** The guard had a list of four libraries that hide a break.

**Fix.** It has a list of the two that are known to report one, Jedis and redis-py, and guards every other name. redis-py [proved not to belong there](redis-py-loses-its-watch-in-a-health-check.md). The guarded libraries pay [what the four paid](../cut-transactions.md#cost).

**Test.** `CutTransactionTest.aLibraryIsGuardedUnlessItIsKnownToReportABreak`.
