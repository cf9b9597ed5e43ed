# A compaction's past runs filled the heap

**Symptom.** At real size, the first full after a load had windows with a write p99 of 85 to 260 ms. The collector's log showed 97 allocation stalls of up to 129 ms, and an old generation
with 436 MB alive, against 303 after a restart on the same data. A histogram of the idle node just afterwards had **16,776 runs, with 460 MB of arrays,** where the store had a few dozen.

**Cause.** A file may go only when no reader has a state that uses it. So `SegmentUse` queued each past state, and looked at the queue every three seconds. Each step of a compaction
copies the arrays of the runs that it changes. Steps that only move a slice read almost nothing, so they were hardly paced, and a bulk load leaves thousands of such slices.
The copies lived just long enough to be promoted. With the 100,000 slices of a large node, one copy takes 10 MB.

**Wrong guess.** We had blamed the index cache, which is bounded and was not to blame.

**Fix.** The queue keeps only a state's count of pins. A step moves up to 32 slices.

**Tests.** `SegmentUseTest` and `CompactionTest.slicesThatOnlyChangeRunsShareTheirSteps` failed before.
