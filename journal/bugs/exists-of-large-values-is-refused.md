# `EXISTS` and `WATCH` were refused for the size of values that they do not return

**Found by** the tester of clients, in 0.5.0.

**How it showed.** Both got `TOOLARGE` when their keys' values added up to over 16 MiB, so such a transaction could never
commit.

**Cause.** Both were a multi-get, and so was the leader's check of watched keys.

**Fix.** When one read is too large, `Outlines` reads in pieces as of one timestamp, and keeps no values. The leader's check
leaves them out too.

**Tests.** `WatchCommandTest.existsAndWatchWorkOnValuesThatFitInNoReply` and `WatchTest.theSizeOfWatchedValuesDoesNotMatter`.

**Still open.** Inside `MULTI`, `EXISTS` is still a read of the values, and has that limit. `WatchCommandTest` has it as a
known issue.

**Cost.** None, unless the first read is refused.
