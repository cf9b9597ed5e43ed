# A restart ended the doubt about an old disk's unborn range

**Found by** reading, and then shown in `ReplayTest`. It has not been seen on real processes.

**How it showed.** Node 1 came back on an old disk, with a split that only its log had. The parent's data was discarded before the replay got to the split,
so the new half needed a copy. Node 1 restarted during that copy, and node 2, which alone had a confirmed write, was cut off. Nodes 1 and 3 elected a leader
without the write.

**Cause.** The disk was recorded as current once its replicas had caught up, though the [unborn range](../replay.md) had not. The doubt about that range
was only in memory. After the restart its old log gave a sure vote.

**Fix.** A disk in doubt is recorded as current only when no range is unborn, and all replicas have caught up. The running node behaves as before.
Doubting every hollow replica instead would have weakened the votes of any node that restarts during a copy. Nothing stored or sent changes, so in a mixed
cluster each upgraded node has the fix.

**Test.** `ReplayTest.anOldDiskStaysInDoubtThroughARestartWhileItsUnbornRangeIsCopied` reads the old value without the fix.

**Cost.** Until the range has been copied, each restart of that node counts as a reboot. If the range moves or merges away first, its log stays unborn, and
that lasts for the life of the directory.
