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

**Left.** The original runs on, tries again every few seconds, and may look ready, until a peer reaches it. A survey's answers do not name their run, so a peer
whose calls lead to one twin while its frames lead to the other can still count the wrong one as bound.

**Tests.** `MovingNodesTest`. Without the fix, the timeline was replaced 22 times in 30 s.
