# Wall clocks that were ahead at a start were believed for good

**Found by** reading, and then shown on real processes of 0.7.0. Three nodes rebooted with clocks a year ahead, which were set right seconds later. A key with
a day to live was gone, and cluster time stayed a year ahead.

**Cause.** A cluster that starts has only its wall clocks to tell how long it was off.

**Fix.** An outage of over 90 days gets the probation of a jump. For ten minutes the cluster does not take up that time, and `status` and the log say why. If the clocks
are set meanwhile, it starts at once, and nothing has expired. No message changes. In a mixed cluster a node of 0.7.0 still starts the time at once.

**Second fix.** A tester of that fix showed on real processes that a lone node still believed its clock at once. Its replicas run a moment before its saved timelines
bind it, and in that moment it followed its wall clock, as a new cluster does. The outage then seemed to be none. Now a node with saved timelines never does that.

**Tests.** `WallClockTest.clocksThatAreAYearAheadAtAStartChangeNothingIfTheyAreSetInTime`, and the three after it. One of those shows the open part.

**Cost.** A cluster that really was off for so long takes no writes for ten minutes.

**No rule can cover every error.** Clocks that are a day ahead after a short outage leave the same disks and readings as right clocks after a day's outage.
Keys must live on in the first case, and expire in the second. Likewise, clocks that are slow by just the length of an outage look like a short outage, so `--as-of` cannot
refuse those times of day. A node can only wait or ask in both cases. The 90 days are a judgement: a shorter limit would prolong real outages.

**Third fix.** Clocks that stayed ahead for ten minutes were believed too, and so were those at a quick restart of all nodes. But there the nodes have their ticks.
Those show that the clocks were wrong either before or now, though not which. So cluster time now jumps by at most `clock.max-jump`, a minute by default, and `status` asks
the operator about more. That holds once every node is upgraded. The tests are `WallClockTest.oneThatLastsWaitsForTheOperator` and the one after it.

Its cost is that a cluster which started on slow clocks lags until an operator acts. Meanwhile deadlines that are times of day pass late, and so do schedules.

**Fourth fix.** That no rule gives the right answer in both cases does not rule out a refusal in both. A later study showed on real processes that 30 s of clocks three days ahead
also pruned every backup, and that a jump of 58 s, which the default allowed, freed a lock of 50 s after 5. Ages now count [running time](../running-time.md), every
outage of over a minute is [on probation](../outage-on-probation.md), and `clock.max-jump` is a second. The wait for an outage of 90 days is gone. The tests are
`OutageOnProbationTest` and the `probation` scenario. Clocks that stay wrong through the probation are now a stated assumption.
