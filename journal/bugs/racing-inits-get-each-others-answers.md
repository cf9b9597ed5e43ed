# Racing `init`s got each other's answers

**Found by** a benchmark's script, before 0.7.0 was released.

**How it showed.** `init --nodes 5` was told "--nodes says 4". It could also have succeeded on the other's count.

**Cause.** The node that forms the cluster made one attempt at a time, and gave its result to every request that came meanwhile.

**Fix.** Only requests with the same options share an attempt. The others wait for it, and then make their own.

**Tests.** `FormationTest.initsThatRaceAreEachJudgedByTheirOwnCountOfNodes`, and the next one for `--restore`.

**Cost.** None.
