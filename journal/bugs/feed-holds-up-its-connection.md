# A feed made its connection's commands wait for the export throttle

**Found by** a comparison of the documents' promises. The README said that no request waits on an export's queue, and the page on feeds said that some do.

**How it showed.** With `export.rate` at 512 KiB, an `INCR` behind an `SF.CHANGES` got no answer within 100 ms: a call waits up to 750 ms for its turn. With `BLOCK` it
waited for as long as the throttle held the page. Lettuce and ioredis share one connection between all of a program's callers.

**Cause.** A feed is an export, and Redis replies leave in order. A feed also counted as a command on its span, so later writes there did not even start.

**Fix.** Any other command interrupts the feeds ahead of it (`FeedPolls`). They answer with an empty page at their own cursor, which the node gives without reading
(`FindFeedStart`). The reading goes on, and the connection keeps its page for the next call.

| Option | Why it lost |
|---|---|
| Let later writes pass the feed | Their replies would still wait |
| Take feeds out of the throttle | A consumer that starts hours back reads as much as a backup |
| Interrupt, and drop the reading | On a connection that is never quiet for a page's time, the feed would get only empty pages |
| Give the feed some milliseconds of grace | A consumer polls without pause, so every command would wait for that, on the throttle's account |
| Refuse commands behind a feed | It breaks programs that share a connection |

**Java** never had the bug: replies carry their request's number, and waiting is done in the client. A test now says so.

**Test.** `FeedBesideCommandsTest`.

**Cost.** A command behind a feed waits for one call within its node, and at a feed's first call for `SF.NOW` of the span. A pipeline of a feed and another command gets its page one call later.
A connection keeps up to 16 pages for a minute, charged as replies.

**The first fix left a hole.** A page was kept only for a call with a cursor, and one for each span. So on a busy connection a consumer that asked with `FROM`, or two of one span, got only empty pages. Pages are now kept by span and position.
