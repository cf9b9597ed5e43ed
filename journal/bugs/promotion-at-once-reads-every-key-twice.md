# A promotion at once read every key twice

**Found by** the tester of restores, in 0.5.0.

**How it showed.** `job promote --at-once`, in the middle of a step of 0.5 MB, read the whole store twice. The manual promises
seconds at any size.

**Cause.** Undoing compared the state before the step with the newest one, key by key.

**Fix.** A new kind of scan gives the writes that take a span back to a timestamp (`UndoScan`). The leaseholder reads the changes
since then as an incremental does, and looks up each changed key's old value. A cancelled `--replace` uses it too. Until all
nodes run 0.6.0, they compare as before.

**Tests.** In `UndoingTest`: `aPromotionAtOnceTakesNoLongerForMoreKeys` and
`undoingBringsBackLargeValuesAndDeletedKeysAndRemovesAddedOnes`.

**Wrong guesses.** The first test still failed after the fix, for 12,000 keys but not for 40,000. Its two standbys differed in which
node held the lease, and so in how often they crossed the slow network. It now puts the lease on the coordinator in both.

**Cost.** One lookup for each changed key. Undoing a change to nearly all keys may be slower than two scans were; that was not measured.

**No fix is possible** if the newest backup is a full that no incremental reaches. A promotion without `--at-once` then compares every key with it. A full records no deletes,
so a key that the source deleted shows only by its absence. For any block that the standby skipped, there is a source that differs from it just there.
Only a hash for each span, kept by both sides, could spare that, and no stored full has one. `UndoingTest.norDoesOneWhoseNewestBackupIsAFull` is expected to fail.
