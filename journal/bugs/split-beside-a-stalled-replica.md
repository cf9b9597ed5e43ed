# A split beside a stalled replica left its right half without a majority

**Found by** the tester of the fixes to backups and replicas, before 0.6.0 was released. The fix for bad blocks had brought it
in.

**How it showed.** Two replicas of a range had a bad block each, and the range split. Its right half took no write for 30 s.
With one bad block and one node down, that lasted until the node was back.

**Cause.** A stalled replica logs the split and never applies it, so it has no replica of the right half.

**Fix.** A split waits until a live majority has applied the writes that were committed when it was asked for. A merge waits
until every replica of the right range has, and again for the writes before the freeze. Followers already said what they had
applied, so no message changes.

**What remains.** A replica can still stall at a write that is committed while the split waits. That is milliseconds, or as long as
the replica lags, up to 3 s. Checking against the newest write would never let a busy range split. Closing the gap would stop a
range's writes at every split, and a replica could still stall as it replays its log after a crash.
`LatentDamageTest.aRangeDoesNotSplitJustAfterOneReplicaHasStalledWhileAnotherIsDown` shows it, as a known issue.

**Tests.** The two other tests of splits in `LatentDamageTest`, and
`MergeFailoverTest.rangesDoNotMergeWhileAMemberLogsTheirWritesButDoesNotApplyThem`.

**Cost.** A split or a merge of a range that was just written can take one or two round trips more, and a merge keeps its right
range frozen for one of them. A range does not split while only a minority applies its log.
