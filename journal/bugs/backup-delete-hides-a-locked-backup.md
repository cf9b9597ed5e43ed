# `backup delete` hid a locked backup

**Found by** a trial of 0.6.0 as a payments team would use it.

**How it showed.** Under Object Lock it said "Deleted", and the backup could no longer be listed or restored. A schedule with a short `--keep` did the same.

**Cause.** S3 answers the delete of a locked object with a marker, not a refusal.

**Fix.** Deletions ask for the lock first. See [real buckets and shares](../real-buckets.md).

**Test.** `BucketRulesTest`, and `S3DestinationTest` against SeaweedFS.
