# A merged full forgets the cluster's splits

**Open.** **Found by** a tester of collections, on real processes of 0.7.0.

**How it showed.** Five splits followed a schedule's first full. The restore of a later, merged full had none of them. Its rows
were exact.

**Cause,** from reading the code. `Merge.spec` copies the ranges of the chain's first backup. Only exported fulls record ranges.
No fix has been made.

**Test.** `MergingScheduleTest.theRestoreOfAMergedFullHasTheSplitsSinceTheExportedOne` is expected to fail.
