# A running copy of a node's directory blocked failover

**Found by** the tester of membership, disks and clocks, in 0.5.0.

**How it showed.** A fourth machine ran on a copy of a node. When the original died, its ranges and the metadata group had no
leader until the copy was stopped.

**Cause.** Any heartbeat under a node's id renewed the promise to it. The answers went to the original's address, so the copy
never heard that it was old.

**Fix.** A run is a stranger until it shows that it is at the node's address, by answering a heartbeat or by having had an
answer. So is the run that such a one took over from. A stranger is answered, at the node's address, with no promise. No
promise ends earlier than before, and earlier releases read the empty one as none.

**Tests.** `OneProcessPerIdTest`.

**Wrong guesses.** The test for a process that wakes after its id has moved first passed without the fix, because a metadata
leader on another node gave the id back.
Once it was stricter, and ran on 200 seeds, it showed that the first fix was not enough: a stranger's Raft messages broke an
invariant of the leader, and an idle link still led to the old address. Both are mended.

**Cost.** A restarted node needs one more round trip for its first promise.
