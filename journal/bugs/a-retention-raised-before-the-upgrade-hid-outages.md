# A retention that was raised before the upgrade hid outages

**Found by** a model that read what this release makes of 0.7.1's metadata. It was never released.

**Cause.** Without a saved look, `RunningClock` takes the GC threshold plus the retention for the last time that was seen. After a raise from 4 hours to 7 days that lies a week
ahead. It saved no look and noted no gap until then, so in that week an outage or wrong clocks would have aged history and backups as in 0.7.1.

**Fix.** The first look is always taken and saved.

**Left.** An outage between the last leader of 0.7.1 and the first of this release is shortened by the raise.

**Test.** `RunningClockTest.soIsALaterOneIfTheRetentionWasRaisedBeforeTheUpgrade`.
