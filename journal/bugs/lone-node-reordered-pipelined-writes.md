# A healthy cluster of one node refused a pipeline of conditional writes

**Found by** the second tester of the fixes to the core, before 0.6.0 was released.

**How it showed.** One connection pipelined 1,000 `SETNX` of a key whose 200 KB value was on disk. That took 20 s, and 105 to 645
of them got `UNAVAILABLE`. No answer was wrong.

**Cause.** A fix for [a damaged key of an only replica](one-write-stops-a-lone-range.md) had a pool of threads read each write's
keys before it was logged. The pool reordered the writes. All behind the first swap were sent again, and were reordered again.

**Fix.** That fix is undone, and the pipeline takes 0.3 s again.

**Tests.** `OnlyReplicaTest.writesAreLoggedInTheOrderInWhichTheyArrive`.

**Cost.** The older bug is open again. It takes a bad block on a cluster without replicas, while this one took only plain use.
