# Shelving receipts repeated a long anchor, and killed nodes

**Found by** a tester of the core, on real processes.

**How it showed.** Pipelined `SET ... NX GET`s left more receipts than a node keeps in memory. Beside them ran `MSET`s of 4,000 short keys and one of 8,000 bytes. Up to two nodes of three ran out of heap.

**Cause.** [The first fix](transactions-with-one-long-key-kill-every-node-for-good.md) missed one of the journal's three saves. That one wrote the anchor once for each held key.

**Fix.** It shares anchors as the others do.

**A mixed cluster.** As in the first fix: anchors are repeated up to 2% of the heap.

**Test.** `WriteCostTest.aStateThatIsSavedToShelveItsReceiptsHasEachAnchorOnce`.

**Cost.** None is known.
