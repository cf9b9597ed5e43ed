# A schedule's fingerprint is dropped beside 31 other jobs

**Found by** the tester of an operator's work.

**How it shows.** A schedule with `--fingerprint` completes a full while 31 restores are unfinished. No fingerprint follows, then or later. Only the metadata leader's log says so.

**Likely cause.** `JobCoordinator` creates the follower before it stores the ended row, so the full still counts toward the limit of 32. It logs the refusal, and neither retries nor tells the schedule.

**Open.** Let the follower take the ended job's place, and make a refusal a warning of the schedule.

**Test.** `ScheduleLimitsTest.aFullThatIsTheLastOf32JobsGetsItsFingerprint`, which is expected to fail.
