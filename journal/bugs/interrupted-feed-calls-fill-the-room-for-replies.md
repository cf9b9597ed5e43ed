# Interrupted feed calls fill the room for replies

**Found by** the tester of limits.

**How it shows.** On a heap of 512 MiB, ten consumers send `SF.CHANGES` with a `PING` behind it, get empty pages, and stay idle. For a minute, other clients' `GET`s of 40 kB get `OVERLOADED`.

**Likely cause.** `FeedPolls` keeps each page for its connection's next call, and it is charged to the budget of all large replies. That happens only at the next check for stalls, so the test for room lets them all in. Nothing drops them when the budget is full.

**Open.** Give kept pages a budget of their own, charge them at once, and drop them under pressure.

**Test.** `FeedNeighboursTest.pagesOfInterruptedCallsLeaveRoomForOtherReplies`, which is expected to fail.
