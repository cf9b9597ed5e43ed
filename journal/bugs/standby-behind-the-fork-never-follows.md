# A standby that was behind a fork never followed the successor

**Found by** the testers of roles and of switchovers. After a switchover that was cut off, or whose schedule was paused, a second standby stayed where it was although the successor had a full.

**Cause.** It changed its source only at the fork itself, to which no backup led.

**Fix.** It compares every key with the owner's full, if it has nothing that the owner lacks. The round names that cluster, which becomes the source only when the round ends, so a promotion in between goes back to the first source's keys. Version 0.8.0 would end such a round wrongly, so it waits for `upgrade finalize`.

**Test.** `SwitchoverEndTest.aStandbyThatIsBehindTheForkFollowsTheSuccessorAndCanTakeItsPlace` and the one after it, and `InheritedPruningTest.aThirdStandbyWhoseHoldHasEndedGoesOnFromTheSuccessorsFull`.
