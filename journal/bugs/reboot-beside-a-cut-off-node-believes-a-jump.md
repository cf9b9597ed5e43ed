# Machines that rebooted believed clocks which others knew to be wrong

**Open** in part.

**Found by** reading. It was shown in the simulator, and not on real processes.

**How it showed.** Wall clocks were three days ahead, and a key with two hours to live expired for good, in two cases.

- One machine ran on, cut off, while the others rebooted. They believed a time service, or ten minutes of the same reading.
- All nodes had seen the jump and refused it. Then they rebooted, and believed it.

And where the cut-off node came back during the probation, it dropped its own time for the others'. Cluster time then lagged by the reboot, and nothing was refused any more.

**Cause.** A [probation](../outage-on-probation.md) weighed only the nodes that answered, and only what they saw at present.

**Fix.**

| Evidence | Rule |
|---|---|
| A silent node may have run throughout | Ten minutes do not end the probation beside it. Time services do only if under a third of the nodes are silent. `node lost` discounts a node, and so does its having been replaced before the outage |
| Most nodes saw the clocks ahead before the outage | The note of the ticks keeps that lead. Neither ends the probation, until the clocks are set back or accepted |
| A node's ticks are ahead of the timeline that it hears of | It keeps its old bounds, refuses what depends on the lag, and has the timeline replaced. The new one starts at their lower end, or at the wall clocks if the bounds allow those |

The new fields are in JSON, where earlier releases skip them. A node of 0.8.0 that makes the change still goes by its own rules.

**A wrong guess** was that two of three start time without the third. They get no lease until it vouches for their disks, so they were misled only as the cut healed. Four of five do start it.

**An attempt that failed.** At first no time service counted beside any silent node. That saved the key with five nodes too. But after an ordinary power cut, with right clocks and
one late machine, "now" and all stamps then lagged. Seed 51 of `time` caught that, and `outage` would have needed 40 s in place of 20. It traded a rare wrong answer for a common one.

**Left, with no fix.** Four of five reboot, their time service is wrong, and they saw no jump before. They see exactly what they would after three days off with the fifth dead. They can
believe the clocks, lag, or serve nothing, and each breaks a promise in one of the two cases. If all reboot and the clocks stay wrong for ten minutes, nothing anywhere knows better.

**Cost.** None on a request. Without NTP, a node that stays off after a reboot of the rest keeps lifetimes refused until `node lost` or `clock accept`. Its ranges wait for the former anyway.
A cluster that lagged its wall clocks before an outage needs `clock accept` after it.

**Tests.** `CutOffWitnessTest`. Its case of the open part is expected to fail.
