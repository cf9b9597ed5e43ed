# The `free` scenario's operator never ended a probation

**Found by** seeds 215 and 238, in which a repair waited three minutes for "cluster time to take up the outage".

**Cause.** The simulated operator was wrong, and not the repair. Before the loss it sets the wall clocks to cluster time. In both seeds that was behind the true time, by 17 s and 7 s,
so no time service vouched for them. The one survivor was then restarted during the repair, and nothing but its wall clock told how long it had been off. That
[is on probation](../outage-on-probation.md) for ten minutes, and each answer said that `clock accept` ends the wait. The operator gave that command only in the scenarios with slow clocks.

In seed 238 the survivor had not rebooted, but its ticks were no witness: it had not been sure of the time since an earlier outage, and so had kept no clock.

**Fix.** After 45 s of that answer, the operator accepts clocks that it has set to cluster time, unless some survivor's time service vouches for one. A repair with right clocks still gets no help,
and the limit of three minutes stays. Both seeds then pass with every other check.
