# `EXISTS` of large values in `MULTI` was refused while one of its keys kept changing

**Found by** the tester of the fixes to clients, before 0.6.0 was released.

**How it showed.** A transaction counted five values of 4 MiB and a counter that changed 20 times a second. 11 of 13 got `UNAVAILABLE`.
One that set a new large value and then counted it five times got `TOOLARGE`.

**Cause.** [The write was made on condition](exists-of-large-values-is-refused.md) that every counted key kept its version through a read of 20 MiB.

**Fix.** A key that has changed is counted by the write itself in the next try, unless the reply then passes 16 MiB. A key that the
transaction has set is not read at all.

**Tests.** `WatchCommandTest.existsOfLargeValuesIsNotStarvedByOneKeyThatKeepsChanging`, and the two after it.

**The rest.** If the values that kept changing passed 16 MiB themselves, the fifth try still ended in `UNAVAILABLE`. Now the write inspects those keys,
which returns no values and needs no condition. Release 0.6.0 has no such step, so the former way stays until its last node has gone.
The test is `existsCountsValuesThatFitInNoReplyAndKeepChanging`.
