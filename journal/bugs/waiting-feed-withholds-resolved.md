# A feed that waited withheld `resolved`

**Found by** a tester who read the code. A simulated cluster confirmed it.

**How it showed.** A page over 100 ranges ended with a version above its `resolved`. The next `SF.CHANGES ... BLOCK 0` did not answer, since no further change came.
A consumer of whole transactions holds that version back meanwhile. No answer was wrong. The Java client's waits did the same.

**Cause.** `ChangePoll` dropped every empty page, also the one that resolved earlier versions.

**Fix.** A cursor ends in a full stop while its consumer may hold versions above `resolved`. A wait ends with the first page that clears the mark, even an empty one.

**A mixed cluster.** Cursors get the mark only once every node is upgraded. A Java client of 0.7.0 passes it on, and waits as before.

**Test.** `RedisMeaningTest.aFeedThatWaitsTellsWhenTheVersionsThatItHasGivenAreResolved`. **Cost.** One more empty page now and then.

**Not chosen.** Ending every wait after some seconds would break programs that wait once for a change. A new field would change the public record `ChangePage`.

**Left.** A wait without limit gives no cursor while nothing changes. If it breaks after longer than `history.retention`, the saved cursor gets `TOOOLD`. The manual says so.
