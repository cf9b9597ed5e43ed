# A slow start let a large jump in

**Found by** a tester of the fixes for clocks, on real processes.

Three nodes stopped, one machine rebooted, and all wall clocks went a day ahead. The rebooted node and a second started, and the third 15 s later.
Two of three had kept cluster time. Yet it jumped by the day, far beyond `clock.max-jump`, and a key with an hour to live was gone. If all started together, it did not jump.

**Cause.** The first two were a majority of the timeline with only one clock. So the second gave up its clock, to begin the holdover. When the third came, only
its own clock counted against the wall clocks.

**Fix.** A node still reports what a kept clock shows after it has given that up. The reading only helps to refute wall clocks, and a new timeline then starts from it.

| Option | Verdict |
|---|---|
| Let one kept clock refute the wall clocks | With five nodes, all three kept clocks can be given up before the last node starts |
| Give up a clock later | The last node can be later still, and an outage with a lost node gets longer |
| Count the clock as resumed | Would also change starts with right clocks beside a silent node |

**In a mixed cluster** the limit does not hold yet, and 0.7.0 ignores the new field.

**Tests.** `WallClockTest.norDoesASlowOneInWhichAMinorityReboots`, and the one after it.

**Cost.** None known. The reading is in memory only, so a node that restarts again after giving up its clock counts as rebooted.
