# Copying a range with large values killed its sender

**Found by** the tester of the storage engine, in 0.5.0.

**How it showed.** A drain of a node whose ranges held 4 MiB values in about 27 runs ran the leader out of heap, and then
the leader that took over.

**Cause.** The same as for [the collection of a large value](collecting-a-large-value-kills-its-replicas.md): each run's
reader kept a value, for the whole copy, and four copies ran at once. Each was charged 4 MiB whatever it held.

**Fix.** The readers keep no large value. A copy whose part is large is charged four times that part, so further copies
wait for it.

**Test.** `LargeValueMergeTest`. The larger charge has no test of its own.

**Cost.** On a small heap, ranges with large values are copied fewer at a time.
