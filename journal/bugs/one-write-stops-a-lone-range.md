# One write of a damaged key stops a range of one replica

**Found by** the tester of the fixes to backups and replicas, before 0.6.0 was released.

**How it showed.** On a cluster of one node with one bad block, a `DEL` of a key in it made every later write of the range hang,
and after a restart its reads too. 0.5.0 set all data aside instead.

**Cause.** The entry is committed, the replica stalls at it, and there is no other replica to copy from.

**Not fixed.** No fix was tried, and there is no test yet. An only voter could read a write's keys before it logs the write.
