# `EXEC` kept answering nil when its watched key had an old delete

**Found by** the second tester of clients, in 0.5.0.

**How it showed.** Nobody wrote the key, yet every try of the transaction answered nil.

**Cause.** By reading: `WATCH` watched a deleted key from the time of its delete. The cache keeps a delete that the store has
collected, so `WATCH` can see it while the leader's check, which may read past the cache, does not. No version, and a time
older than the history, looks like a watch that has expired.

**Fix.** A deleted key is watched from the time of the read, like [one that was never
written](watch-misses-a-collected-delete.md).

**Tests.** `WatchCommandTest.aKeyWithoutAValueIsWatchedFromTheTimeOfItsRead`.

**Cost.** Two more round trips for a `WATCH` of a deleted key.
