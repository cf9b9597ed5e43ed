# The first write to a restarted node could not ride out a failover

**Found by** the fault test, before 0.6.0 was released. The fix for [cluster time that fell
behind](write-lands-after-unknown-when-cluster-time-fell-behind.md) had brought it in.

**How it showed.** A node was restarted, and killed again soon after. Two writes through a healthy node got `UNKNOWN` after a
second: "the write was issued too long ago".

**Cause.** A node that is still starting greets with time 0, and its connection then goes by that until the next answer. So the
first write on it had expired before it was sent. A refusal mends that, but an unanswered attempt keeps its date. This follows from
the code and a test that gives the same error; the run's record does not hold the dates.

**Fix.** If a connection's clock is a tenth of the timeout behind the client's, and has not just been confirmed, a write first
asks for the time.

**Test.** `EndedWriteTest.theFirstWriteToANodeThatDidNotKnowTheTimeWhenLastHeardRidesOutALostAnswer`.

**Cost.** One more round trip for such a write.
