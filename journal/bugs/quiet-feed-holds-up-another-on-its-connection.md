# A quiet feed holds up another on its connection

**Found by** the tester of clients.

**How it shows.** One `SF.CHANGES` waits with `BLOCK 0` on quiet keys. A second on that connection has a change to give, and is not answered until the first one's keys change. By then its cursor may be `TOOOLD`.

**Likely cause.** `RedisSession.interpret` interrupts a waiting feed for every command but another feed, and replies leave in order.

**Open.** Interrupt the earlier feeds once a later one has its page.

**Test.** `FeedNeighboursTest.aFeedThatWaitsOnQuietKeysHoldsUpNoOtherOnItsConnection`, which is expected to fail.
