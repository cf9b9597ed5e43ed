# A split beside a stalled replica left its right half without a majority

**Found by** the tester of the fixes to backups and replicas, before 0.6.0 was released. The fix for bad blocks had brought it
in.

**How it showed.** Two replicas of a range had a bad block each, and the range split. Its right half took no write for 30 s.
With one bad block and one node down, that lasted until the node was back.

**Cause.** A stalled replica logs the split and never applies it, so it has no replica of the right half.

**Fix.** A split waits until a live majority has applied the writes that were committed when it was asked for. A merge waits
until every replica of the right range has, and again for the writes before the freeze. Followers already said what they had
applied, so no message changes.

**Second fix.** A replica can still stall at a write that is committed while the split waits, or as it replays its log. Closing that gap
would stop a range's writes at every split. Instead, a stalled replica that hears of its right half
[asks for a copy at once](stalled-replica-fills-the-disk.md). It gets the leader's state from before the split, and applies the split itself.
If the leader has restarted since, there is no such state, and [the right half waits](uncompared-leader-is-copied.md). In a mixed cluster it waits too.

**Tests.** The three tests of splits in `LatentDamageTest`, and
`MergeFailoverTest.rangesDoNotMergeWhileAMemberLogsTheirWritesButDoesNotApplyThem`.

**Cost.** A split or a merge of a range that was just written can take one or two round trips more, and a merge keeps its right
range frozen for one of them. A range does not split while only a minority applies its log.
