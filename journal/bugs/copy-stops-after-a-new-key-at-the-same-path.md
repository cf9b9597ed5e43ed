# A schedule's copy stops after a new key at the same path

**Found by** the tester of schedules and copies.

**How it shows.** The nodes' key file is replaced, as a mounted secret is, and `backup change-key` names that path. The backups go on, and the copy gets nothing more. `status` asks for the key that has been given.

**Likely cause.** `ScheduledCopy` opens both collections once, and `isFor` compares only the key's path.

**Open.** Read the key's place again on meeting a backup that does not open, as `OpenCollection` does.

**Test.** `ScheduleLimitsTest.theCopyGoesOnAfterANewKeyAtTheOldOnesPath`, which is expected to fail.
