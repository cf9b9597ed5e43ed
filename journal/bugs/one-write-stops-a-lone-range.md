# One write of a damaged key stops a range of one replica

**Open.** **Found by** the tester of the fixes to backups and replicas, before 0.6.0 was released.

**How it showed.** On a cluster of one node with one bad block, a `DEL` of a key in it made every later write of the range hang,
and after a restart its reads too. 0.5.0 set all data aside instead. The second tester of the fixes to the core added that
`restore --replace` over the block fails, since it compares the backup with the keys that are there.

**Cause.** The entry is committed, the replica stalls at it, and there is no other replica to copy from.

**A fix that was undone.** An only voter read a write's keys before it logged the write, and refused it if it could not. That
[slowed healthy nodes](lone-node-reordered-pipelined-writes.md). It also trusted the cache, which a replay lacks: a write of a
cached key in a bad block was confirmed, and stopped the range after the next crash. To close that, every conditional write
would have to read the disk before it is logged, and a block could still go bad between then and the replay.

**Rejected.** Failing the write as it is applied. A replay, or a new replica, could read the key and give another result.

**Not tried.** Reading first only on a replica that is known to be damaged, on one thread and past the cache. That would not help
the write that is the first to meet the block.

**The way out** is `init --restore` on an empty directory. On real processes it brought back all 4,000 keys of a stopped range.

**Tests.** `OnlyReplicaTest`: `aRangeGoesOnAfterAWriteThatReadsADamagedKey` and `aRestoreReplacesADamagedKey` are expected to fail.
