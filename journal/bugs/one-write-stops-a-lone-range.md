# One write of a damaged key stops a range of one replica

**Found by** the tester of the fixes to backups and replicas, before 0.6.0 was released.

**How it showed.** On a cluster of one node with one bad block, a `DEL` of a key in it made every later write of the range hang,
and after a restart its reads too. 0.5.0 set all data aside instead. The second tester of the fixes to the core added that
`restore --replace` over the block fails, since it compares the backup with the keys that are there.

**Cause.** The entry is committed, the replica stalls at it, and there is no other replica to copy from.

**A fix that was undone.** An only voter read a write's keys before it logged the write, and refused it if it could not. That
[slowed healthy nodes](lone-node-reordered-pipelined-writes.md). It also trusted the cache, which a replay lacks: a write of a
cached key in a bad block was confirmed, and stopped the range after the next crash. To close that, every conditional write
would have to read the disk before it is logged, and a block could still go bad between then and the replay.

**Fix.** A range's only member fails such a write as it applies it. That was once rejected, since a replay could read the key and give another
result. So the range answers nobody, and applies nothing more, until the store has flushed the failure. A later member starts from a copy.

**Open.** A write that meets the block in a replay still stops its range. It may have been confirmed before the crash, with other keys too, so failing it
would lose it unnoticed. Its result followed from the lost value, so nothing can work it out again. The range goes on if the block becomes readable. Serving its other keys
would take a kind of row that says "unknown", for every read, feed and backup to refuse. That was not tried.
`restore --replace` over the block still fails. It must write a delete for each key that the backup lacks, or feeds and incrementals would keep that key, and only the block names them. A plain `SET` replaces a damaged key, and
`init --restore` on an empty directory brings all back.

**In a mixed cluster** nothing differs: no other replica applies the entry, and its receipt is an ordinary failure.

**Tests.** `OnlyReplicaTest`, of which `aRestoreReplacesADamagedKey` and `aRangeWhoseReplayMeetsABadBlockServesItsOtherKeys` are expected to fail.

**Cost.** Such a write holds its range up for a flush, though [its retries do not](retries-of-a-damaged-key-stop-a-feed.md).
