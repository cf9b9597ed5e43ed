# Deleted backups stayed as data in a versioned bucket

**Found by** a script that imitates a public report about another backup tool.

**How it showed.** `backup verify` called every pruned backup data without a manifest, and each pruning asked about all of them again.

**Cause.** MinIO goes on listing a folder that holds only delete markers.

**Fix.** Such a folder is looked into once, and left out if it has no file. See [real buckets and shares](../real-buckets.md).

**Test.** `BucketRulesTest.foldersThatAreStillListedAfterTheirDeletionAreNoData`.
