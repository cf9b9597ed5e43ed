# A rollback from a long chain killed nodes

**Found by** a tester of the operator's tools, on real processes.

**How it showed.** A dry run for 240 keys, from 1,440 incrementals, killed three nodes with 256 MiB of heap seven times in 35 s.

**Cause.** The reader opened every backup of the chain at once. The metadata leader did so to find one key, and then each lane did.

**Fix.** A long chain is [read in passes](../long-chains.md), with buffers of a fixed size.

**A mixed cluster.** No format or call changes. Nodes, workers and commands of 0.7.0 can still run out of heap.

**Test.** `LongChainTest`, of the reader that merges, proofs, restores, standbys and `verify` share.

**Cost.** A long chain takes more requests.
