# A merged full forgets the cluster's splits

**Found by** a tester of collections, on real processes of 0.7.0.

**How it showed.** Five splits followed a schedule's first full. The restore of a later, merged full had none of them. Its rows
were exact.

**Cause.** `Merge.spec` copied the ranges of the chain's first backup. Only exported fulls recorded ranges.

**Fix.** The metadata leader sends its ranges with the task that completes a merge. `backup merge` has no cluster to ask, and keeps the ranges that a restore of
its inputs would give. Ranges in every incremental would serve it too, but would add up to 230 kB to manifests of which each job reads hundreds.

**A mixed cluster.** The ranges are sent once every node runs 0.7.1. A worker of 0.7.0 ignores them.

**Test.** `MergingScheduleTest.theRestoreOfAMergedFullHasTheSplitsSinceTheExportedOne`.

**Cost.** One task of each merge carries up to 128 KiB more.
