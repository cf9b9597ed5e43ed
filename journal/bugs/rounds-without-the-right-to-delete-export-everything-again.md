# Rounds without the right to delete exported everything again

**Found by** a script that imitates a public report about another backup tool.

**How it showed.** Each round started at the same moment as the first, so they grew without end.

**Cause.** A round that had stored its manifest counted as failed if it could not delete its intent.

**Fix.** Such clean-up may fail. See [real buckets and shares](../real-buckets.md).

**Test.** `RestrictedBucketTest`.
