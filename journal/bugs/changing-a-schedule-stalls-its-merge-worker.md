# Changing a schedule stalled its worker

**Found by** a tester of collections, on real processes.

**How it showed.** A schedule was dropped and created again while a worker merged. After 115 s the job was at 0%, with 588 MB uploaded
for a full of 240 MB.

**Cause.** The dropped schedule's job and the new schedule each wrote the worker's one file of orders, and removed the other's tasks.

**Fix.** The leader keeps one `Workers` for each collection, which all its crews share. Sharing a whole crew would have been shorter, but
the old job would have taken the new schedule's pace and key.

**A mixed cluster.** Only the leader changes. Workers of 0.7.0 serve it as before.

**Test.** `MergingScheduleTest`. A first version asked only that the merge end, and passed without the fix: small slices take one step.

**Cost.** None.
