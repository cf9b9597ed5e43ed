# A drill that was killed as it began left its folder

**Found by** `DrillCommandTest`, which failed once beside other load.

**Cause.** `TrialProcess.start` made the folder, and only then started the shell that deletes it. A kill between the two left it for good: it had no lock
file, so no later drill took it for abandoned. It was empty.

**Fix.** The shell makes the folder itself, after it has set its traps.

**Test.** `DrillCommandTest.aKillJustAsTheFolderIsMadeLeavesNothing` kills the command as soon as the folder exists. It failed at the first try without the fix.
