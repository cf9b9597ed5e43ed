# A finished merge waited for its lost answer

**Found by** a tester, in the logs of `python3 -m faults.days --merge`.

**How it showed.** A worker was stopped just after it had listed a merged full. The schedule had not noticed that full 20 s later.

**Cause.** The task of completing went to a node, which found no plan and took that for a passing failure. Only after 30 s of
those was the merge planned again, and found done.

**Fix.** That task succeeds if the full is listed.

**Tests.** `MergingScheduleTest.aMergeEndsAtOnceIfItsWorkerCompletedItAndLeftWithoutSayingSo`.
