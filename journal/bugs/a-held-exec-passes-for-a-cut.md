# An `EXEC` that waited for its own node passed for a cut

**Found by** a model that ran ioredis and node-redis on three real nodes with no fault, before [the guard](../cut-transactions.md) was released. Some callers opened a connection for each request, and others kept a `WATCH` for 300 ms.

**How it showed.** Of the new connections, 56 of 156 plain writes got `UNAVAILABLE`, and 19 of 118 `MULTI`s got `UNKNOWN`.

**Cause.** A new connection's first `EXEC` is held until its inquiry ends. Meanwhile its transaction counted as open and its client as silent. The next inquiry waited a second for it, which held
further `EXEC`s for that long, and then took it for cut. So the refusals kept themselves going. The tests of innocent connections had opened them one at a time.

**Fix.** A transaction's trail ends when its `EXEC` arrives, and not when it runs. A copy that is sent again is then known by its writes, like any whose reply was lost.

**Tests.** In `CutTransactionTest`, `anExecThatWaitsForItsOwnNodeGetsNobodyElseRefused` and `anExecThatWasCutWhileItWaitedDoesNotRunWhenItIsSentAgain`.
