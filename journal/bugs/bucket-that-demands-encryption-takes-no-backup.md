# A bucket that demands an encryption header took no backup

**Found by** a script that imitates a public report about another backup tool.

**How it showed.** Every write was denied, and the credentials were blamed.

**Cause.** No option sent the header.

**Fix.** The URI has `sse` and `sse-kms-key-id`, and a denied write names them. See [real buckets and shares](../real-buckets.md).

**Test.** `S3StoresTest.everyWriteAsksForTheEncryptionThatABucketDemands`.
