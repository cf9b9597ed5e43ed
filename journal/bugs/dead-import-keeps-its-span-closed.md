# An import whose command died kept its span closed for good

**Found** before 0.7.0 was released, which listed it as a known issue.

**Cause.** The job waited for rows without end, so that the command could be run again.

**Fix.** After an hour in which no command has asked or reported anything, the job fails and is undone. `status` says so meanwhile. A paused job waits on.
A shorter time would undo a large import while its file is sorted again.

**In a mixed cluster** a coordinator of 0.7.0 waits as before. Each new coordinator starts the hour again.

**Test.** `ImportTest.itsKeysOpenAgainIfItsCommandStaysAway`.

**Cost.** A command that is run again later sends all its rows.
