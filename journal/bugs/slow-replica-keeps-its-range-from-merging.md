# A replica behind a slow link keeps its range from merging

**Found by** a tester of the fixes, before 0.6.0 was released.

**How it shows.** While the right range is being written, and one replica takes over 100 ms to answer, no merge begins. The ranges
serve meanwhile, and merge once the writes pause.

**Cause.** A merge needs every replica of the right range, and that range is frozen for one or two round trips to the slowest. So
its leader freezes only if all have the newest writes within 100 ms. See [merges](../merges.md).

**Not fixed.** No fix was tried. A longer wait only moves the limit: the merge then stops the range's writes for as long, and
beyond a third of the 700 ms that a merge may take, each try would freeze the range in vain.

**Tests.** `ReshapingTest.aRangeThatIsBeingWrittenMergesBesideAReplicaBehindASlowLink`, as a known issue.
