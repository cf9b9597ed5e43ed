# A change of key as an incremental started broke the chain

**Found by** the tester of backups, in 0.5.0.

**How it showed.** The job was still reading manifests from a slow store. It failed on the old key, and the schedule let
its history go and took a full.

**Cause.** A job kept the key file that it was created with, and took the refusal as final.

**Fix.** A scheduled job that is refused for a changed key waits. Until it has its plan, it takes its location from the
schedule.

**Tests.** `KeyChangeTest.theScheduleFindsTheNewKeyByItself`.

**Cost.** None known.
