# `restore --into` from another cluster stopped this one's feeds and scans

**Found by** a tester of the fixes to loads and feeds, on real processes. No release had it.

**How it showed.** A running feed of all keys got `TOOOLD` when the job ended. So did a scan of all keys at an earlier time.

**Cause.** [The fence over the past](restored-prefix-takes-former-timestamps.md) was also left over the new prefix. But the other
cluster's readers knew those keys by other names, so none of them resumes there.

**Fix.** A restore that renames the keys leaves no such fence. `--prefix P --into P` renames nothing, and counts as a plain restore.

**Not chosen.** Letting running feeds pass every such fence. See [the design](../breaks-in-history.md).

**In a mixed cluster** no restore leaves the fence.

**Test.** `BreaksInHistoryTest.feedsAndScansGoOnOverAnotherClustersKeysUnderANewPrefix`.

**Cost.** A reader that is given the new prefix and keeps the other cluster's timestamp is answered from this cluster's past, as after an import.
