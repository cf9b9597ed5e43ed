# Transactions turn each other away on full nodes

**Found by** seeds 1046 and 31014 of the `switchover` scenario, whose first cluster admits one write at a time.

**Cause.** A transaction keeps its room in its coordinator's backlog of writes, and its prepares needed room in the same backlog of other nodes. Three transactions were answered `OVERLOADED` about once a second, and retried, until their timeout.
A client's early refusal would usually break that up. But it makes none for half a timeout after a pause, and none later.

**Fix.** A prepare that finds the writes' room full has room of its own, 0.7% of the heap, which nothing that waits for another node can take. Like the writes' room, it shrinks to a second's work on a node that stays behind.

**An option that lost,** by reasoning: keeping all prepares apart. To refuse none that pass today, small and large ones would each need as much room as writes have, 5.6% of the heap in all.

**Test.** `FullNodesTest`, with small and large transactions.
