# The way back revived a former source's old schedules

**Found by** the testers of roles and of switchovers. A schedule that the successor had dropped came back. One with another `--keep`, key file or name of its collection stayed as it had been, and then pruned by the old age, failed for the old key, or stayed paused while the command succeeded.

**Cause.** Schedules were only added, or replaced if certain options differed. A take-over that found no schedule under the source's name counted as done.

**Fix.** [One rule of inheritance](../inheritance.md): the source's schedules replace all that are not a standby's own. A take-over that finds none to run fails, and a standby refuses to alter one that will be replaced.

**Test.** `InheritanceTest.aScheduleThatTheSuccessorHasDroppedStaysAway`, and the two after it.
