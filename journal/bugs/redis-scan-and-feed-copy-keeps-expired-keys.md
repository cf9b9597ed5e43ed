# A copy by `SF.SCAN` and a feed keeps expired keys

**Found by** a tester of the clients, on real processes of 1e6324aa.

**How it showed.** A consumer scanned 20 keys and followed their feed, as the manual said. Ten expired, and stayed in its copy.

**Cause.** `SF.SCAN` gives no deadlines, and an expiry makes no event. The manual's steps left that out.

**Open** for consumers that follow the steps of 0.7.0.

**Mended** in the manual only. It now has the consumer ask `PEXPIRETIME` for each scanned key. If the key has changed since the scan, the feed brings
that version, so the copy ends exact either way. The old steps can give an exact copy only if the scan's rows gain a fourth item, or an expiry makes an event.
The interface states the opposite of each, and programs that rely on it would break: one that unpacks three items, or one that counts each event as a write.
Nor can a feed begin by repeating the versions that have deadlines: it promises only those above its start, and would have to read every key. An option or
a RESP3 attribute reaches only consumers that are changed, and those can ask already.

**Test.** `RedisMeaningTest.aCopyByScanAndFeedLearnsEveryDeadline`. Its check of the old steps is expected to fail.
