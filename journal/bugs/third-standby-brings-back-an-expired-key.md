# A third standby brought back a key that its new source lacked

**Found by** reading the hand-over to a successor beside expiry. No release had it.

**How it showed.** A key expired at a source whose time was ahead of both standbys'. One was promoted, and [deleted it](slow-standby-brings-back-an-expired-key.md). The other followed that one, was promoted later, and served the key.

**Cause.** The hand-over writes nothing, since the successor began with the same state. But it moved the standby's time back to the successor's, and so forgot that those deadlines had passed. The successor's deletes come before its birth, and are in no backup.

**Fix.** If both clusters' times are behind the fork, a round of expiry comes before the hand-over. It cannot wait for the promotion, when the successor's own keys have such deadlines too. Until an upgrade is final, the standby waits for its clock instead.

**Test.** `SlowTargetTest.soDoesOneThatHasGoneOnToASuccessor`.
