# `EXEC` kept answering nil when its watched key had an old delete

**Found by** the second tester of clients, in 0.5.0.

**How it showed.** Nobody wrote the key, yet every try of the transaction answered nil. With a retention of 2 s, and a 100 KB
value watched beside the deleted key, 1,164 of 1,196 did. With the fix, none of 1,151 did.

**Cause.** `WATCH` watched a deleted key from the time of its delete. The cache keeps a delete that the store has collected, so
`WATCH` saw it while the leader's check, which may read past the cache, did not. No version, and a time older than the history,
looks like a watch that has expired.

**Fix.** A deleted key is watched from the time of the read, like [one that was never written](watch-misses-a-collected-delete.md).

**Test.** `WatchCommandTest.aKeyWithoutAValueIsWatchedFromTheTimeOfItsRead`.

**A wrong guess.** A first try to reproduce it left the key alone until it was collected, and passed. It has to be read throughout.

**Cost.** Two more round trips for a `WATCH` of a deleted key.
