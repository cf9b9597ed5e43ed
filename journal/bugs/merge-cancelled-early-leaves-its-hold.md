# A merge that is cancelled early leaves its hold

**Found by** the tester of schedules and copies.

**How it shows.** `job cancel` ends a schedule's merge while it is being planned. Its hold stays for a day, so `--keep` prunes nothing from its base on, and `backup delete` is refused.

**Likely cause.** `MergeProcedure.onEnd` clears up only if the job has the merge's name, which it gets after planning.

**Open.** Clear up by the job's moment, once the planning task has ended, and repeat that as `Janitor` does for backups.

**Test.** `ScheduleLimitsTest.aMergeThatIsCancelledWhileItIsPlannedLetsGoOfItsHold`, which is expected to fail.
