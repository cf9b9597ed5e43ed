# An original that no peer reached kept replacing cluster time

**Found by** running a copy of a disk beside its original, on real processes.

**How it showed.** The copy had been let in, and the node's name led to it. Both twins then logged "Cluster time is now kept by" about every 2 s.

**Cause.** Frames go to a node's address, but a call is answered on the caller's connection. So the original heard no clock, saw a need for a new timeline, and could still
make one. It answered for its node itself, which left the copy without a clock. The copy mended that with another timeline, and so on.

**Harm.** The original also counted itself as bound, so it established a timeline that the copy had not been asked about, without the wait that a silent node gets.
A copy that was cut off just then could have stamped writes by the old timeline for the rest of its lease, at most a second. That follows from the code; no run showed writes out of order.

**A wrong guess** was that two processes stood for one member's clock, since `TimeQuery` and `TimeAnswer` of an outrun run are not checked. But `JoinTimeline` is sent once, so one process
gets the clock, and a disk does not carry it. What a twin says of the time is as true as any node's word.

**Fix.** A process binds a timeline only if it has measured it itself, which needs an answer at its node's address. One that gets none logs why.
Having it ask its peers whether it is outrun was not built: that needs a new call, and ends in setting data aside, while this rule can at worst leave a change to another node.

**Tests.** `MovingNodesTest`. Without the fix, the timeline was replaced 22 times in 30 s.

## The rest of it

That fix left the original running and ready, and a survey's answers did not name their process. The harm was put at a second of misordered writes, by the code.
A check that all leaseholders have a timeline in common then showed two cases in the simulator, and the second had no such limit.

| Case | Fix |
|---|---|
| A change's calls reach one twin, while its peers' promises go to the other | Each answer names its process, and those with which it has promises. A node whose answer another contradicts counts as silent. No change begins in the second after a restart, when a node has forgotten whom it promised |
| The original serves a range with one other node beyond a partition, and the copy answers for it on this side. One silent node was taken to be no majority, so the far side wrote on by the old timeline | With any silent node, each range needs a leaseholder whose lease rests only on nodes that answered. The rule for a single silent node is gone, and so is its wait of a second |
| The original looks ready | A node is ready only while it holds some peer's promise. That is read at each request, so it holds on waking from a freeze |
| The original runs on | It asks silent peers, by a call, how far they have seen its log. It gives up on the same evidence as from a heartbeat |

Waiting a second after every binding was not built. It does nothing for the second case, and other nodes begin rival changes during such a wait.

**Cost.** Nobody can tell the second case from a power cut after which one machine stays off. The ranges of that machine already waited for it or for `node lost`.
Now the other ranges' writes do too, for up to eleven minutes, as they did with two absent machines. A node whose peers are all down is no longer ready.

**What cannot be known.** After ten minutes a timeline is outlived, on the word of a majority of its members that they have lost their clocks. A copy says so truly, while its original may
still keep time for the far side of a partition. Never believing a disk in doubt would make the wait after a power cut endless, so this was at first an assumption in the guarantees. It has [since been closed](a-copy-and-its-original-keep-two-times.md).

**Three older faults** showed once the timing had moved.

| Fault | Fix | Shown by |
|---|---|---|
| A copy that restarted before it was let in lacked entries that its original had acknowledged. Its leader never went back behind them | A member that rejects what it had matched is probed afresh | `addresses` seed 32 |
| The members saw a lead of the wall clocks that a majority of all nodes did not. The timeline was replaced twice a second, for jumps of a millisecond | No jump within the tolerance | `WallClockTest` |
| A node that had just been replaced was left out of a change, and still held leases | Whoever has a promise counts as silent | `addresses` seeds 367 and 696 |

**Tests.** `TwinsTest`, of which each failed before.
