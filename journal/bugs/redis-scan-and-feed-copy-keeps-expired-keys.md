# A copy by `SF.SCAN` and a feed keeps expired keys

**Found by** a tester of the clients, on real processes of 1e6324aa.

**How it showed.** A consumer scanned 20 keys and followed their feed, as the manual said. Ten expired, and stayed in its copy.

**Cause.** `SF.SCAN` gives no deadlines, and an expiry makes no event. The manual's steps left that out.

**First attempt.** 0.7.1 mended only the manual, which told the consumer to ask `PEXPIRETIME` for each scanned key. A fourth item would break a program that
unpacks three. But that left every consumer that had not read the new line with a wrong copy, and no error.

**Fix.** Each reply that gives a version's timestamp also gives its deadline, if it has one, as the feed always did. That includes `SF.GET`, from which a cache
of single keys starts. One method now makes all three replies.

| Option | Why it lost |
|---|---|
| An event for each expiry | Programs count each event as a write, and no replica acts at a deadline |
| A feed that begins by repeating the versions with deadlines | It would have to read every key |
| An option, or a RESP3 attribute | It reaches only consumers that are changed |

**The same kind elsewhere.** None. Java's scans and gets return `Version.expires()`, and the command line prints every version through `VersionJson`.

**Test.** `RedisMeaningTest.aCopyByScanAndFeedLearnsEveryDeadline`. The simulator's Redis clients now take deadlines from the replies, where they looked them up in its ledger.

**Cost.** A program that unpacks exactly three items fails, loudly, and only on keys that expire.
