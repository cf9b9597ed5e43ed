# The rest of a slow `MULTI` outlasted its refusal

**Found by** the second tester of clients, with the real Lettuce.

**How it showed.** A program filled a `MULTI` with 30 rows in 9 s, and its connection was reset after the third. Ten rows were stored, and `EXEC` got `ERR`.

**Cause.** The guard refused writes for 5 s, and took it that the program had seen an error by then. Inside `MULTI`, Lettuce shows none.

**Fix.** For Lettuce and unknown libraries the node asks again after each 5 s, and refuses on while an open `MULTI` is still suspected, for up to the minute. A stray `EXEC` after any refusal gets `UNKNOWN`.

**Cost.** After a cut inside `MULTI`, or the death of a node that had one, innocent new connections of those libraries lose their plain writes for up to a minute, unless they send `DISCARD`, `WATCH` or `MULTI`.
Taking a repeated write for a retry would spare some, but a `MULTI` may repeat a write too.

**What remains.** After a restore or promotion nothing says that the library made any transaction. A minute there would stop every Lettuce program after each failover, so that refusal lasts 5 s.

**Tests.** In `CutTransactionTest`: `aLibraryThatHidesErrorsInsideMultiIsRefusedForTheWholeMinute` and `butOnlyForFiveSecondsIfTheOtherMultiWasMerelySlow`.
The test of the 5 s wanted Lettuce's write to pass after them, which is this bug, and names iovalkey instead.
