# Transactions turn each other away on full nodes

**Found by** seed 1046 of the `switchover` scenario, whose first cluster admits one write at a time. It is not fixed. Later commits give that seed another story, so no test repeats it.

**Cause.** A transaction keeps its room in its coordinator's backlog of writes, and its prepares need room in the same backlog of other nodes. Three transactions were answered `OVERLOADED` about once a second, and retried, until their timeout.
A client's early refusal would usually break that up. But it makes none for half a timeout after a pause, and none later. Seed 47 showed the same waste: three of five attempts ended so.

**What would fix it.** Room of their own for prepares, as outcomes have. The admitted transactions bound them. That changes every overload of transactions, and has not been tried.
