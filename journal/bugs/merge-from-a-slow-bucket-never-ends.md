# A merge from a slow bucket never ended

**Found by** a tester of the [reader of long chains](../long-chains.md), on real processes. No release had that reader.

**How it showed.** A node merged 150 small incrementals of 24 ranges, from a bucket that answered in 50 ms. After five minutes the
merge stood at 0%, with no warning. 0.7.0 completed it in 219 s.

**Cause.** A node answered the leader only between the steps of a task, and the leader gave the task out anew after 60 s of silence.
A pass reads every incremental before it gives its first key, so one step took longer than that, each time.

**Fix.** A step may outlast its turn. The node answers every 10 s in which it has read something of the collection. One that reads
nothing stays silent, and loses the task as before. The same merge now completes in 198 s. Proofs and read-backs take the same turns.

A longer timeout would only move the limit, and would hide a hung mount for longer.

**A mixed cluster.** No call changes. A leader of 0.7.0 also asks again after a turn without an answer.

**Test.** `SlowMergeStepTest`.

**Cost.** A step that hangs is noticed only once the node's other tasks have stopped reading that collection.
