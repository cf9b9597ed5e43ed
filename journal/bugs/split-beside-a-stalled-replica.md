# A split beside a stalled replica leaves its right half without a majority

**Found by** the tester of the fixes to backups and replicas, before 0.6.0 was released. The fix for bad blocks had brought it
in.

**How it showed.** Two replicas of a range had a bad block each, and the range split. Its right half took no write for 30 s.
With one bad block and one node down, that lasted until the node was back.

**Cause.** A stalled replica logs the split and never applies it, so it has no replica of the right half.

**Not fixed.** No fix was tried, and there is no test yet. A range should split or merge only while a majority applies its log.
In 0.5.0 the same damage stopped all ranges of those nodes.
