# No warning while a scheduled backup waited for its share

**Found by** the tester of backups, in 0.5.0.

**How it showed.** A nightly full waited for an unmounted share, and `status` said nothing until the next night's run
was skipped.

**Cause.** The vanished collection was not reported as a fault of the setup, which is what makes a waiting job warn.

**Fix.** `DestinationCheck.requireCollection` reports it as one, so `status` warns after a minute.

**Tests.** `ScheduleHoldTest.statusWarnsOfARunThatWaitsForItsShareAndResumingStartsANewCollection`.

**Cost.** None known.
