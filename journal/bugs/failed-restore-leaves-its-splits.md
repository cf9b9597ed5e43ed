# A failed restore left its splits

**Found** before 0.7.0 was released, which listed it as a known issue.

**How it showed.** A key beyond the first 64 MiB grew too long under its new prefix. The job failed and erased its rows, but its empty ranges never merged.

**Cause.** The source's pinned boundaries were pinned before the load. Any cancel or failure left them.

**Fix.** They are pinned once the keys are open. Such a key is still found only by the load, which now leaves nothing. Manifests do not give the longest key, so finding
it first would read every renamed restore twice.

**In a mixed cluster** a coordinator of 0.7.0 pins early, or at the end of a job that it takes over.

**Test.** `RestoreIntoTest.aLateKeyThatGrowsTooLongLeavesNoKeyAndNoRange`.

**Cost.** A standby's boundaries are not pinned until it is promoted.
