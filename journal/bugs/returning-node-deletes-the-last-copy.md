# A returning node deleted the last copy of a lost range's keys

**Found by** a tester of the core, in a recorded run of repairs, and then by a script on five real nodes. It is fixed for retirement, and **open** for some copies.

**How it showed.** A node was down during a split. The left half was then merged away, or rebuilt elsewhere, and the right half lost its other two nodes.
The node was started, as the manual's first step says, and deleted its replica from before the split. `range repair` found "no sound replica" of the right half, and said so.

**Cause.** A later descriptor that left the node out, or covered the replica's start, was taken as proof for all of its keys. It says nothing of keys that were split off.

**Fix.** A replica with keys beyond that descriptor stays, until one of two things happens:

- The directory shows that no range over those keys has the node as a voter. Those ranges then moved away with all their copies.
- A later range that has the node as a voter offers it a copy. Such a range may need the node for its majority.

A copy for a learner waits for either, also one of the replica's own range: repairs of placement bring that back when few nodes are left.

**The fix shut rebooted nodes out**, as its tester showed on real nodes. No leader speaks for the replica that stays, so it waited for every former voter, and one could be down.
Until then its node took no copies, not even the one that would have deleted the replica. The node now waits for no outdated replica. The replica itself stays on
probation, and the disk in doubt: otherwise it could vote after the next restart, with a log that may have forgotten.

**Options that lost.**

- Asking whether the right half has a live majority. For some seconds after a loss it seems to, and a node returns within those.
- Keeping only the keys beyond the descriptor. A replica's start never changes, and its log and state belong to the id that the left half still has. It needs a new kind of stored replica, and a new format.
- Refusing every copy until the metadata leader has spoken. Ranges would then stay short of a majority while that group is down.

**What is open.** A copy still erases the whole stale replica if its range has the node as a voter. So does a copy of the replica's own range, if the node has not heard since
its start that it had left that range: the proof is only in memory. Both take a part that is alive on other nodes, beside one that has lost its majority.
A learner's descriptor could stand in for the lost proof, but the node would seldom ask the directory about such a replica, and ordinary moves would wait for minutes.

**In a mixed cluster** no entry changes. A node of 0.7.0 deletes as before, and so does any node on the word of a metadata leader of 0.7.0.

**Tests.** `ReshapedInRepairTest`. Three of its cases fail without the fix, the two of rebooted nodes without its mending, and `itKeepsItAlthoughItRestartsWhileItsOwnRangeIsMovedBackToIt` is expected to fail.

**Cost.** Such a replica keeps its disk space until a copy or the metadata leader's word comes, and a move over its keys waits as long. If its own range is on the way back, that word can take five minutes. Not timed: no request's path changes.

**Seeds** of the first version, all passing: 1,000 each of `cluster` and `repair`, 300 each of `upgrade`, `outage` and `replay`, and 200 of `time`. They missed the bug that its tester found.
