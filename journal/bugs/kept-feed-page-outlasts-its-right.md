# A kept page of a feed was served after its right was withdrawn

**Found by** the tester of clients. An interrupted `SF.CHANGES` left its page with the connection, and the next call got it 20 s after `user set` had taken the prefix away.

**Cause.** Rights were checked when the page was read, and not when it was handed out.

**Fix.** A call that takes a kept page passes the guarded backend again, as a call for the feed's start. That reads no keys.

**Test.** `NamedUsersTest.aFeedsPageThatWasKeptIsRefusedOnceItsRightIsWithdrawn`.
