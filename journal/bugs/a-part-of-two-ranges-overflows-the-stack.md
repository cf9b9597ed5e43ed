# A part of two ranges overflowed a range loop's stack

**Found by** one of the first 100 seeds of the simulator's `switchover`, after a power cut of the whole cluster.

**Cause.** While an outage is on probation, a write's keys are looked up before it is proposed. The look-up crosses the ranges that a node leads, and refuses
a held key at once. `Turns` looked for holds only in the first key's range, found none, and proposed the write again from the same stack.
It takes a prepare whose coordinator has not heard of a split.

**Fix.** A write that is refused, and does not lie in one range, is sent back with a redirect, as the log would have done.

**Test.** `OutageOnProbationTest.aPartOfTwoRangesIsSentBackThoughTheSecondHoldsItsKey`.
