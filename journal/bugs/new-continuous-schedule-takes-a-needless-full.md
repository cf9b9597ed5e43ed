# A new continuous schedule takes a needless full

**Found by** following the operations guide: a backup by hand, and then `schedule create --continuous`.

**How it shows.** The schedule exports a second full at once. Nothing is lost, and there is no gap, but all keys are read again.

**Cause.** A new schedule is not `chained` until its first survey of the collection has answered. `Scheduler.tick` asks before that whether
the rounds can go on, and an incremental with nothing to follow becomes a full.

**Open.** That question should wait for the first survey. A survey that fails must then still lead to a job that reports it.

**Test.** `ScheduleHoldTest.aNewContinuousScheduleExportsNoFullBesideOneThatItCanFollow`, which is expected to fail.
