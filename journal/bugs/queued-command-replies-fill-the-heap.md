# A transaction of `COMMAND`s killed a node

**Found by** the testers of clients and stress, in 0.5.0.

**How it showed.** Half a megabyte of `COMMAND`s after `MULTI` ran the node out of heap.

**Cause.** A command that needs no data is queued as its finished reply, but was charged for its words.

**Fix.** It is charged for its reply, and a transaction that has failed keeps nothing.

**Tests.** `HeldCommandsTest.aQueuedCommandPaysForItsReply`.

**Cost.** Such a reply is measured when it is queued.
