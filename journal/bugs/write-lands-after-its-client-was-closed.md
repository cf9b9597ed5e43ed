# A write could land after its Java client was closed

**Found by** the fixer of [late writes](unknown-write-lands-after-the-read-that-settles-it.md), before 0.6.0 was released.

**How it showed.** `close` failed a write that was on its way with `UNKNOWN`. A read then showed no write, and it landed later.

**Cause.** `close` gave up on everything at once, though attempts expire only with their timeout.

**Fix.** It fails only what no leader can have. The other writes go on until they are answered or have expired, and the blocking
client waits for that. A request that races with `close` is either started or refused, and never failed while it runs.

**Tests.** `EndedWriteTest.noAttemptLandsAfterItsClientWasClosed` and `StillframeClientTest.closingWaitsForAWriteThatItsNodeHas`.

**Cost.** With such a write to a range that is down, `close` takes up to the timeout, and 30 s at most.
