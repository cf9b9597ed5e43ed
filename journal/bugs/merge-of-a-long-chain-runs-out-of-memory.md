# A merge of a long chain ran out of memory

**Found by** a tester of collections, on real processes.

**How it showed.** `backup merge` of 1,050 incrementals ran out of its default 512 MiB, three times in three.

**Cause.** The reader opened every backup of the chain at once. Each thread had such a reader.

**Fix.** A long chain is [read in passes](../long-chains.md), with buffers of a fixed size.

**A mixed cluster.** No format or call changes. Nodes, workers and commands of 0.7.0 can still run out of heap.

**Test.** `LongChainTest`, of the reader that merges, proofs, restores, standbys and `verify` share.

**Cost.** A long chain takes more requests.
