# Some Redis libraries repeat increments, and run `EXEC` without its `WATCH`

**Found by** the tester of the fixes to clients, with Lettuce, and by a later tester, with ioredis.

**How it showed.** A connection was reset. 3,000 pipelined increments left 3,005, and a transaction overwrote a change to its watched key.

**Cause.** The library opens a new connection, sends the unanswered commands again, and tells the program nothing.

**Compared with Redis 8.8.0,** through a relay that cut the connection in place of a reply:

| Library, with its defaults | One `INCR` left | A watched key that had changed |
|---|---|---|
| Lettuce 7.9.0 | 2 | Was overwritten |
| ioredis 6.2.0 | 2 | Was overwritten |
| redis-py 8.1.0 | 2 (version 4.3.4: 1, and an error) | Not tried |
| node-redis 6.4.0 | 1, and an error | Was kept, with an error. [A cut just before `EXEC`](node-redis-runs-exec-without-its-watch-at-a-restart.md) overwrites it |
| Jedis 8.0.2 | 1, and an error | Not tried |

**Why no server can fix it.** Lettuce greets on the second connection with the same words as on the first: its name and version, and
nothing that names the client or a command. So a node receives the same bytes in two histories. In one, a program's increment is sent again.
In the other, that program has died and a second one on its machine makes an increment of its own. The first must be dropped and the second
applied. The same goes for a `MULTI` whose `WATCH` was on another connection. Refusing such commands after any broken connection from that address, or refusing
these libraries, would break programs that are right, and the new connection may go to another node anyway.

**What was done.** [The manual](../../docs/redis-protocol.md#clients-that-resend) gives a setting for each library. Each was tried, and gave an error and the right values.

Since 0.7.0 it also shows [a payment that is safe](../write-deadlines.md) with any library, and the guarantees list this as an assumption.

**Half of that was wrong.** A transaction that is cut can be refused, at a small cost to innocent programs, and [since 0.8.0 it is](../cut-transactions.md). A plain write that is sent twice remains.

**Tests.** `LettuceReconnectTest` shows the repeated increment, and that the setting ends it. `PaymentTest` sends the payment with Lettuce's defaults.

## A write that a proxy holds up

**No fix is possible** here either. In one history a program sends `SET k 1`, gives up, and sets `k` to 2 on a new connection, and a proxy then delivers the first command.
In the other, one program sets `k` to 2, and a second then sends `SET k 1` and closes. The nodes get the same bytes at the same times, since a Redis command has no date
and no sender. The first history must end with 2, and the second with 1.

Only the client can add what is missing, and `DEADLINE` lets it (`DeadlineTest`).
