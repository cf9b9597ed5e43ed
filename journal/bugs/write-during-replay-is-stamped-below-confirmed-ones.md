# A write during a replay was stamped below confirmed ones

**Found by** a tester of replay, on real processes.

**How it showed.** A busy range split, and only its new half was written, for 14 s. The power went, and the wall clocks came back a minute slow. A write to
another range during the replay was stamped 10.5 s below the last confirmed one.

**Cause.** A new timeline starts above every timestamp that the surveyed nodes have logged. The survey asked only replicas, and the new half had none yet.
It also named each range's members as they were before the replay.

**Fix.** The node's clock and its survey count the logs of [unborn ranges](../replay.md). The survey also names the members that are only in a log, and no
longer vouches for voters that a log has replaced.

**A mixed cluster.** The survey's fields are the same. A node of 0.7.0 still answers too low.

**Tests.** `ReplayTest`. The simulator's `replay` scenario starts nodes with slow clocks, but its users write to every range. It missed the bug in 100 seeds.

**Cost.** A change of timeline may wait for a silent node while a range's voters are changing.
