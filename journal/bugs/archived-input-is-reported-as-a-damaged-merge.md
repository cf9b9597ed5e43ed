# An archived input was reported as a damaged merge

**Found by** a tester of the fixes to merged fulls, on real processes and a mock of S3.

**How it showed.** The store had archived the full from which a proved one was merged. `backup delete` of the old backups said that the merged full,
which was sound, "cannot be restored".

**Cause.** [Every deletion now reads a merge's inputs](pruning-trusts-a-proof-that-can-miss-an-error.md), and the command took any lasting failure of that reading for damage.

**Fix.** If rights or a storage class are the cause, it says that the backup could not be checked. Only the command changes.

**Test.** `MergeTest.anArchivedInputIsNotReportedAsDamageOfTheMerge`.

**Left.** `--keep` waits for such inputs and names the file, whereas 0.7.0 deleted them. Passing over them like damaged ones lost: they can be thawed,
so they may be the only right copy.
