# `reopen` after a cut-off switchover served a revoked user

**Found by** the tester of roles. The source crashed as its standby opened. A user was revoked there, that cluster was lost, and the reopened source served the user.

**Cause.** The source doubted its users only when the command told it that the standby had opened.

**Fix.** `reopen` of a closed cluster always suspends the named users. So they need `user set` even if the standby never opened, which the source cannot know.

**Test.** `InheritanceTest.aSourceThatNeverSawItsStandbyOpenReopensWithoutItsUsers`. `SwitchoverTest.aStandbyThatHasKeptAPassFollowsOnAndDoubtsItsUsers` had expected the rights to stay, and now expects the opposite.
