# A change of key with a lost answer stopped the schedule

**Found by** the tester of backups, in 0.5.0.

**How it showed.** S3 stored the new identity, but its answer was lost. The collection had the new key and the schedule
the old one, so every backup failed.

**Cause.** Only the command's success passed the key to the schedule.

**Fix.** After each run, trouble and change of leader, `Surveys` reads the collection and corrects the row. It takes the
key file that the identity names, if that key holds the old one.

**Tests.** `KeyChangeTest.theScheduleFindsTheNewKeyByItself`. `ContinuousScenario` no longer always repeats the command.

**Cost.** None known.
