# A scheduled merge of a long chain killed every node

**Found by** a tester of collections, on real processes.

**How it showed.** Three nodes with 256 MiB of heap merged 1,500 incrementals. All ran out of heap, and again after each restart.

**Cause.** The reader opened every backup of the chain at once. The task reserved a fixed 24 MiB, and went to the next node when one died.

**Fix.** A long chain is [read in passes](../long-chains.md), with buffers of a fixed size.

**A mixed cluster.** No format or call changes. Nodes, workers and commands of 0.7.0 can still run out of heap.

**Test.** `LongChainTest`, of the reader that merges, proofs, restores, standbys and `verify` share.

**Cost.** A long chain takes more requests.
