# `EXISTS` and `WATCH` were refused for the size of values that they do not return

**Found by** the tester of clients, in 0.5.0.

**How it showed.** Both got `TOOLARGE` when their keys' values added up to over 16 MiB, so such a transaction could never
commit.

**Cause.** Both were a multi-get, and so was the leader's check of watched keys.

**Fix.** When one read is too large, `Outlines` reads in pieces as of one timestamp, and keeps no values. The leader's check
leaves them out too.

**Tests.** `WatchCommandTest.existsAndWatchWorkOnValuesThatFitInNoReply` and `WatchTest.theSizeOfWatchedValuesDoesNotMatter`.

**Inside `MULTI`.** The log has no step that tests a key without returning its value, and adding one would change a public type
and the log. So once `EXEC` is refused for its size, `CountingSteps` reads the outlines, and writes without those reads on
condition that the keys keep their versions. After five tries in which they changed, it answers `UNAVAILABLE`. The test is
`WatchCommandTest.existsOfLargeValuesSeesItsTransactionsOwnWritesAndKeepsItsWatches`.

**Cost.** More requests, but only once the first is refused. A transaction of over three steps with an `EXISTS` runs alone on its
keys, like one with a `WATCH`.
