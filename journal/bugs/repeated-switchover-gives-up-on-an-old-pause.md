# A switchover that was repeated at once gave up

**Found by** the tester of switchovers. It failed with "the source has been paused, closed or opened meanwhile".

**Cause.** It spent its three tries on the pause that the dead command had left.

**Fix.** A source describes itself only once such a pause has ended, which takes 5 s at most.

**Test.** `SwitchoverEndTest.aRepeatAtOnceWaitsForThePauseThatADeadCommandHasLeft`.
