# EXPIREs of tiny values held up other writes

**Found by** a tester of [the admission by cost](../cost-of-a-write.md), on real processes. No release had it.

**How it showed.** Twelve connections pipelined `EXPIRE`s of values of a few bytes, on disks with 900 MiB free. Another client's `SET` took up to 1.45 s, against 0.5 s on 0.7.0.

**Cause.** A leader counts each rewrite in flight as 4 MiB, and every write waited until that sum was under a quarter of the spare space. About 55 `EXPIRE`s used it up.

**Fix.** Only rewrites wait for that sum. Other writes still wait for what has really been written, and each replica still waits for room before it applies a rewrite.

That left the `EXPIRE`s themselves at a seventh of their rate on 0.7.0. So with under 16 GiB to spare, a leader charges a small cached value its real size, plus all that its range has in flight or holds.

**A mixed cluster.** No entry's effect changes.

**Test.** `CostlyWritesTest.thoseThatAreChargedTheMostHoldUpNoOtherWrite` and `thoseOfTinyValuesAreLoggedTogetherOnASmallDisk`.

**Cost.** On such a disk each rewrite is decoded once more, and looks at the cache.
