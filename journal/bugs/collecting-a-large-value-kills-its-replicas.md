# Collecting the history of one large key killed its replicas

**Found by** the tester of the storage engine, in 0.5.0.

**How it showed.** One key was overwritten 46 times with 4 MiB while a backup held its history. When the backup let go,
nodes with 512 MiB of heap ran out of it in the compaction, and again after each start.

**Cause.** A merge has a reader for each run. Each reader kept its last expanded block and the bytes that it had read for
it, also when it had moved on or was exhausted. With a large value in each run, that was 8 MiB a run. A reader's
read-ahead also took in a large block that merely began inside its window.

**Fix.** `SegmentRows` reads a row of over 128 KiB into buffers of its own, which are garbage once it moves. An exhausted
source drops its array, and a window ends before a large block. Compactions, copies, exports and scans share that code.

**Test.** `LargeValueMergeTest` holds weak references to every large buffer. Without the fix 8 of them stayed, one a run.

**Wrong guess.** The finder also blamed `GarbageFilter` for reading all expired versions in one step. That costs reads but,
with the readers mended, no heap, so it stays.

**Cost.** Two allocations for each large value that is read in a merge, where the buffers used to be reused. Not timed.
