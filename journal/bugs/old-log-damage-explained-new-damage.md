# Old damage in the log was taken to explain new damage

**Found by** reading [the fix for damage that a running node meets](flushed-log-damage-still-stops-the-cluster.md).

**How it showed.** In a test, a log that had got past one bad entry halted on a second one, in its last batch. The restart took that
batch for a torn write, and went on without it.

**Cause.** The note `damaged-log` was satisfied by any damage that recovery got past, and old damage stays until its file is dropped.

**Fix.** The note gives the location of the record that could not be read. The restart goes on only if recovery has got past that place.

**Tests.** `NotedLogDamageTest.olderDamageDoesNotExplainWhatLooksLikeATornWrite`. Its neighbour checks that a second damage is still
got past if a checkpoint covers it.

**Cost.** A note without a location has the data set aside. No release wrote one.
