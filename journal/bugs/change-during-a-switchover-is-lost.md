# A change during a switchover's pause was confirmed and lost

**Found by** the tester of switchovers. `user revoke` succeeded on the paused source, and the new source served that user.

**Cause.** The command takes the configuration once, as the pause begins, and the fence shut out only clients.

**Fix.** From its pause until it follows, the source refuses changes to settings, schedules and users, and names the successor.

**Test.** `InheritanceTest.aSourceThatIsBeingSwitchedOverRefusesEveryChangeToWhatTheStandbyInherits`.
