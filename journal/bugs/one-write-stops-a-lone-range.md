# One write of a damaged key stopped a range of one replica

**Found by** the tester of the fixes to backups and replicas, before 0.6.0 was released.

**How it showed.** On a cluster of one node with one bad block, a `DEL` of a key in it made every later write of the range hang,
and after a restart its reads too. 0.5.0 set all data aside instead.

**Cause.** The entry is committed, the replica stalls at it, and there is no other replica to copy from.

**Fix.** An only voter reads a write's keys before it logs the write, and refuses it if it cannot. The refusal is not `ERR`, since
an earlier attempt may have been applied. A plain `SET` reads nothing, so it makes the key usable again.

**Rejected.** Failing the write as it is applied. A replay, or a new replica, could read the key and give another result.

**What remains.** A block that goes bad after the write was logged, and before a crash has it replayed, still stops the range.
That write was confirmed, and its effect cannot be worked out again.

**Tests.** `OnlyReplicaTest`.

**Cost.** On one node, a write whose keys are not in memory is logged after their read, and not beside it. A pipelined write to
the same key may overtake it, and is then sent again.
