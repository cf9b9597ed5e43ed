# Slow clocks hid a repair from a standby

**Found by** reading, as what [an earlier fix](standby-keeps-writes-of-a-backup-deleted-before-a-repair.md) left, and then shown in the simulator.

**How it showed.** The survivor's clock was a minute slow. A standby had applied the lost nodes' last incremental, which was deleted before the repair. The standby went on
with the next incremental, and was promoted with a value that its source did not have. That also happened if the source began again with a full, since the incremental after that spanned the standby's time.

**Cause.** The standby asked whether its time lay in the repair's window. The window ended by the slow clock, before that time.

**Fix.** It also asks whose time it has. Each backup saves its cluster's branches, and a repair gives the cluster a new tag. A time with an older tag, after the repair's fork, is
the lost nodes', so the standby compares every key with a full. No clock takes part, and nothing new is stored.

**Test.** `BackupsInRepairTest.norOfOneThatSlowClocksPutAfterTheRepairsWindow`, both ways.

**Cost.** One more decoding of a manifest's configuration for each round.

**Left.** A backup whose time has no tag: one from before the upgrade to 0.8.0 was final, or one whose `--as-of` was given in whole microseconds. For those the window is still all there is.
