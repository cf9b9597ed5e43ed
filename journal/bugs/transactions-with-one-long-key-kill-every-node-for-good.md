# Transactions with one long key killed every node for good

**Found by** a tester of nodes and large requests, on real processes.

**How it showed.** 24 connections sent `MSET`s of 100 KB: 4,000 short keys, and an anchor of 8,000 bytes. All three nodes ran out of 1 GiB of heap, and did so again at each start.

**Cause.** Pages of the journal and saved states had the anchor once for each held key, 32 MB a transaction. Reading them copied each row three times, and each anchor
again. A leader charged a prepare only for its values. It charged span holds and decisions nothing, and let any number of increments queue behind holds.
A decision also listed the bounds of every range that a scan crossed.

**Fix.** A hold shares the anchor of the one before it, in memory and on disk. Rows are read once. [One function](../cost-of-a-write.md) charges prepares, span holds and
decisions before they are logged. Increments queue only while the budget has room, and a decision records a scan whole.
The same load then committed 1,440 of 1,440 transactions. Three directories on which 0.7.0 could not start served after 12 s with the same heap, and each transaction was whole or absent.

**A mixed cluster.** Entries and hashes are as before. Until the upgrade ends, anchors are repeated as 0.7.0 expects, up to 2% of the heap in one row. Beyond that the node's own
rows share them, and a copy of the range waits. A node of 0.7.0 can still run out of heap.

**Test.** `WriteCostTest`, `TransactionTest`, and the simulator's `costs`, of whose first 30 seeds 14 fail on 0.7.0 for this reason.

**Cost.** A new field in saved holds. Transactions of many small keys meet the budget sooner, since each key counts 512 bytes from its admission on.
