# A source with over 1,024 dead ranges never closed

**Found by** the tester of switchovers, in 0.8.0.

**How it showed.** Two of five nodes were lost, and the standby was promoted and declared. `status` said that the source served no keys, but its healthy ranges went on confirming writes.

**Cause.** The fence went in key order, 1,024 ranges at once, and began again at the first timeout. Dead ranges took every place.

**Fix.** `FenceWalk` takes ranges with a live majority first, and puts one that fails at the back. Nodes that have heard of the closing refuse clients in the rest, and `status` counts those.

**Tests.** `ShutClusterTest.theFenceGoesPastMoreDeadRangesThanItTriesAtOnce` and `aRangeThatComesBackServesNobodyBeforeTheFenceReachesIt`.
