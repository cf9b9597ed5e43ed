# A write that returned too much was retried until its timeout after a failover

**Found by** the tester of the fixes to clients, before 0.6.0 was released.

**How it showed.** A leader froze under a transaction with an `EXISTS` of 20 MiB. It got `UNKNOWN` after 20 s, and other connections'
writes of its keys waited as long.

**Cause.** Since [a refused retry no longer ends a write](unknown-write-lands-after-the-read-that-settles-it.md), no `TOOLARGE` did.
But the one for a reply over 16 MiB is the write's recorded outcome, so every retry got it again.

**Fix.** That refusal has words of its own, and the client takes it as final. A small heap's `TOOLARGE` still speaks for one attempt.

**An option that lost.** A new error code, which the clients of 0.5.0 could not read.

**Tests.** `EndedWriteTest.aRetryThatIsToldTheRecordedOutcomeEndsAtOnce`, `RetryTest.aWriteThatReturnsTooMuchIsRefusedForGood`.

**Left.** A leader that still runs 0.5.0 uses the same words for this and for a refusal of one attempt, so there the write waits for its timeout.
