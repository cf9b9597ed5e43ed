# A feed resolved a future time

**Found by** a tester of clients, on real processes.

**How it showed.** A feed that started 450 ms ahead of `SF.NOW` answered at once, with its start as `resolved`. A write sent after that answer was stamped below it.

**Cause.** A start up to 500 ms ahead is allowed, since nodes' clocks differ. No pass began for it, and a cursor without a pass resolves its start.

**Fix.** The call waits until "now" has reached the start, as a read with such a timestamp does. If the page's time runs out first, it gets `UNAVAILABLE`, and the client asks again.

**A mixed cluster.** A node of 0.7.0 answers as before. No message or entry has changed.

**Test.** `ChangeFeedTest.aWriteLiesAboveTheResolvedTimeOfAFeedThatStartedALittleAhead`. **Cost.** Such a feed's first page is late by as much as its start was ahead.

**Not chosen.** Refusing every start above "now" would fail programs that work on 0.7.0. A `resolved` below the start would repeat versions for a consumer that starts anew from it.
