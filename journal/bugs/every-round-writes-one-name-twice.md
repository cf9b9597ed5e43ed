# Every round wrote one name twice, and was throttled

**Found by** a script that imitates a public report about another backup tool.

**How it showed.** On a store that takes one write a second to a name, each round waited.

**Cause.** The mark was written a second time to test conditional writes.

**Fix.** That test has a file of its own, and runs once an hour. See [real buckets and shares](../real-buckets.md).

**Test.** `S3StoresTest.oneWriteASecondToANameStopsNothingAndOnlyTheFirstBackupWaits`.
