# After a refused `WATCH`, `EXEC` wrote unguarded

**Found by** the tester of clients, in 0.5.0.

**How it showed.** A pipeline's `WATCH` got `OVERLOADED`, `TOOLARGE` or `ERR`, and the `EXEC` behind it ran.

**Cause.** Only a `WATCH` whose read had failed left a trace. One that the parser skipped had not even a name.

**Fix.** Every refusal passes through `RedisSession.refuse`, which fails the next `EXEC`. The parser keeps the name of a
request that it skips.

**Tests.** `WatchCommandTest.execAnswersNilAfterAnyRefusedWatch`.

**Cost.** Valkey forgets a `WATCH` without keys, so the transcript that both must follow gained an `UNWATCH`.
