# After a switchover, `EXEC` ran without its `WATCH`

**Found by** the tester of clients, with ioredis behind a balancer.

**How it showed.** A balance was watched at the source, and changed there. After the switchover the library's `EXEC` committed at the new source, and 150 became 90. A promotion or a restore at the same addresses did the same.

**Cause.** The notes of open transactions stay with one cluster's keepers.

**Fix.** For a minute after its birth a cluster [suspects every guarded library](../remembering-ended-transactions.md). A switchover carries the notes' topics, so that it suspects only those that had transactions.

**Cost.** In that minute after a restore or promotion, a new connection of such a library has its first `EXEC` refused, and its plain writes for 5 s. They cannot be told from the rest of a transaction.

**Test.** `CutBySuccessionTest`.
