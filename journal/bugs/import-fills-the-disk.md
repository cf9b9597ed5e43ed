# An import of hex text filled the disk

**Found by** a tester of restores and imports, on real processes.

**How it showed.** 400 MiB of hex text were accepted on a node with room for 280 MiB. The job stuck, and all other writes were refused until it was cancelled.

**Cause.** The command estimated the rows' size with zstd, which halves hex. The store uses LZ4, which does not.

**Fix.** The estimate uses the store's compressor and its size of block. The same import is refused at once, as needing 393 MiB.

**A mixed cluster.** The command makes the estimate, so one of 0.7.0 still guesses low.

**Test.** `ImportFileTest.hexTextIsNotTakenToShrinkInAStore`.

**Cost.** None known. It is still a low estimate from samples, and a job that runs out of room all the same waits. A restore still goes by the collection's size.
