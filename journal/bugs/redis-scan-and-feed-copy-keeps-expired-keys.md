# A copy by `SF.SCAN` and a feed keeps expired keys

**Found by** a tester of the clients, on real processes of 1e6324aa.

**How it showed.** A consumer scanned 20 keys and followed their feed, as the manual said. Ten expired, and stayed in its copy.

**Cause.** `SF.SCAN` gives no deadlines, and an expiry makes no event. The manual's steps left that out.

**Fix,** in the manual only. It now has the consumer ask `PEXPIRETIME` for each scanned key. If the key has changed since the scan, the feed brings
that version, so the copy ends exact either way. A fourth item in the scan's rows would break programs that expect three.

**Test.** None; the tester's script follows the old steps, and still shows their result.
