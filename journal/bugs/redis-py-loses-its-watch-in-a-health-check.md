# With redis-py's health checks, `EXEC` ran without its `WATCH`

**Found by** the tester of the guard, with redis-py 8.1.0 and `health_check_interval=1`.

**How it showed.** The node restarted between a watched read and `MULTI`, and another client deposited 50. The debit committed, and left 90 in place of 150.

**Cause.** The guard took redis-py for a library that reports every break. But a failed health check reconnects below the pipeline, which raises no `WatchError`.

**Fix.** redis-py is guarded, as a sender of its own. It sends `MULTI` to `EXEC` in one piece, and reports a break once it has sent a watched one. So its new connections inherit cut watches, and neither plain writes nor repeats are judged.

**Cost.** Its `WATCH` and `MULTI` wait for the keepers [as those of other libraries do](../cut-transactions.md#cost). For a minute after a cut `WATCH`, a new connection's first `EXEC` can be refused. That includes a default `pipeline()`, which is a `MULTI`.

**Tests.** In `CutTransactionTest`: `aLibraryIsGuardedUnlessItIsKnownToReportABreak` and `aLibraryThatCanLoseOnlyAWatchIsRefusedForNothingElse`.
