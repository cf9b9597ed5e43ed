# A repair cut a completed restore, and did not name it

**Found by** a tester, and reproduced on simulated nodes.

**How it showed.** A survivor stopped in the middle of a restore, which then completed. After the repair its range had only the first rows. The job showed as complete,
and the report gave only the window.

**Cause.** The report listed transactions, but no jobs. Comparing times by hand would mislead too: a backup leaves out the rows of a running restore, so rows that are
stamped before `exact_through` can be missing.

**Fix.** The plan and the report name each restore or import that was not undone, and ended after a span's `exact_through`. The rows stay. Taking them back would
not make the job whole either, since its other ranges have served theirs.

**Test.** `CompletedRestoreInRepairTest`.

**Limit.** A job that neither the metadata group's survivor nor the span's has heard of cannot be named.
