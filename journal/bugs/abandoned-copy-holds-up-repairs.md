# A copy that its sender had given up held up repairs for 30 s

**Found by** the simulator: at a79e188f, `bench/simulate --scenario continuous --verbose 1041 1`.

**How it showed.** "Node 2's replica of range 18 is wrong": two keys were missing, 60 s after the faults had ended.

**Wrong guesses.** It read like a loss of data, so tagged log entries, the running hash, the new store format, parcels and GC were
suspected. A trace of every put, clear and copy of the two keys showed that none was lost. Node 2 was a voter that had not yet got a
copy of the range, and the three other voters held both keys. `ReplicaCheck` was right to fail, and is unchanged.

**Cause.** A trace of the offers showed the rest. Node 5 offered node 2 a copy of another range, met a damaged segment in its first
part, and dropped the copy without telling node 2. A receiver keeps a copy until its sender has been silent for 30 s, and meanwhile
refuses every other offer of that range. The copy also takes one of the node's 8 places for incoming copies, and this seed's knob
allowed one. So node 2 refused all offers for 30 s. Then node 5 offered the same range again, which cost 30 s more.
A sender that gave up after 20 s without an answer left its copy behind in the same way. The bug is old: bc50fd32 had cut this wait
from many minutes to 30 s.

**Fix.** A sender that gives up sends the receiver a `CopyReply` that refuses its own copy, and the receiver forgets the copy at its
next tick. One that has all its parts is installed all the same. Release 0.6.0 reads that message and ignores it, so it needs no gate.
If it is lost, or either node runs 0.6.0, the 30 s of silence still apply.

Letting any new offer replace the copy in progress was not tried: a copy outlasts a change of leader on purpose, and a large one
would start again with each.

With the fix alone on a79e188f the seed passes. Node 2 takes the sound leader's offer 59 ms after the damaged one's, and has accepted
range 18 after 0.5 s.

**Left as it is.** The lease came back to node 5 although its replica was damaged. Why was not traced.

**Test.** `AbandonedCopyTest` has both ways to give up. Each failed before the fix.
