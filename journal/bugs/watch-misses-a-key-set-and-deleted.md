# `EXEC` ran although its watched key had been set and deleted

**Found by** the testers of the record and of clients, in 0.5.0.

**How it showed.** With no fault, 3,757 increments under a lock key left a balance of 3,477.

**Cause.** The leader turned "unchanged since" into "is absent" from its applied state. That also holds after a set and a
delete that were ahead in the log.

**Fix.** The leader logs the write only if it still leads in the term of its read, and no entry in between could have written
such a key. Otherwise the client tried again; since 0.7.0 [the leader looks again](../one-order.md#watches). Log entries are unchanged, so old and new nodes agree.

**Tests.** `WatchTest`. Simulated clients now delete watched keys, and one node's writer may lag.

**Cost.** The leader tracks each write until it is applied. A transaction that meets a write of an absent watched key takes
another round trip.
