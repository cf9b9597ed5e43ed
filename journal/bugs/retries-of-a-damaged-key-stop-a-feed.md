# Retries of a damaged key stop a feed

**Open.** **Found by** a tester of [the fix for a lone node's bad block](one-write-stops-a-lone-range.md), on real processes.

**How it showed.** Eight clients retried a write of one damaged key. A feed of that range got `UNAVAILABLE` after about 22 s. Before that fix, the whole range stopped for good.

**Cause,** not confirmed. Each failing write holds the range for a flush.

No fix was tried.

**Test.** `OnlyReplicaTest.aFeedGoesOnWhileClientsRetryWritesOfADamagedKey`, which is expected to fail.
