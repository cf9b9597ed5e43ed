# A transaction was sent again after the guard had forgotten it

**Found by** the tester of clients, with the real ioredis. The last two rows were its leads, or came from the fix.

| Trigger | How it showed | Cause |
|---|---|---|
| A network cut loses the nil of `EXEC`, and the library sends it again at its timeout of 5 s | A balance of 150 became 90 | A transaction was forgotten a second after its reply had left |
| A graceful stop, while the program is too busy to read that nil | The same | The stop counted as proof that every reply had arrived |
| `multi({pipeline: false})`, and a reset between two `QUEUED` | 200 became 260 | Only the first write was remembered, except for Lettuce |
| A tail that begins over 1,023 writes before its `EXEC`, or over 4,096 hashes | The tail ran | The lists dropped what did not fit |
| A stray `EXEC` after a `MULTI` that came in one piece | `ERR`, though the first copy had committed | Such a `MULTI` was not noted |

**Fix.** [Every transaction is remembered for a minute](../remembering-ended-transactions.md), in filters that cannot overflow. That page has the cost.

**Tests.** In `CutTransactionTest`: `anExecIsKnownAgainLongAfterItsReplyWasLost`, `soIsTheTailOfAMulti`, `whereverItBegins` and `aNodeThatStopsLeavesItsPrintsSoThatOnlyARepeatIsRefused`.

**A test that was wrong.** `nobodyIsRefusedIfNoTransactionWasUnderWay` sent a watched transaction again without its `WATCH` after 7 s, and wanted it to commit. That is the first row. It waits 67 s,
and `norForPlainWritesOrWatchedTransactionsSoonAfterTheSameOnes` has what must pass after 7 s.
