# Small traps in the Java client's interface

**Found by** the second tester of clients, in 0.5.0.

| How it showed | Cause | Fix |
|---|---|---|
| With a timeout of `Long.MAX_VALUE` milliseconds, every request hung | It overflowed in nanoseconds, on the loop | A timeout is at most ten years. `ClientReadTest.aTimeoutMayBeForEver` shows it |
| A blocking write from a callback threw, and was applied | It was submitted before the check | [The check comes first](abandoned-put-writes-the-next-value.md) |
| The manual's first example never succeeded on a deleted key | `get` gives the delete's timestamp, and a condition wants 0 | The example. Replicas cannot compare a delete's timestamp, since each collects it at its own pace |
| `getAsOf(key, 0)` gave the newest value | 0 is `Request.LATEST`, which only `scan` said | The manual says so. Refusing it would break callers that pass the constant |

**Cost.** None.
