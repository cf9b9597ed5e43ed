# The way back undid a setting that was changed on the successor

**Found by** the tester of switchovers. `history.retention` was raised from 9h to 20h after a switchover, and was 9h again after the way back.

**Cause.** What an operator had set on a source counted as set on the standby that it became.

**Fix.** [One rule of inheritance](../inheritance.md): a source stands down as it becomes a standby.

**Test.** `InheritanceTest.theWayBackBringsTheSuccessorsSettingsButForThoseSetOnTheStandby`, and the one after it.
