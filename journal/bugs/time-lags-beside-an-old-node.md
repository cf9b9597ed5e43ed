# Cluster time lagged beside a node that knows no probation

**Symptom.** Found by reading. During the upgrade all machines reboot, with right clocks and no time service. A lifetime that a node of 0.7.1 gives in the first seconds ends early by the whole outage.

**Cause.** A node of 0.8.0 led the start, and put the outage [on probation](../outage-on-probation.md). The old node served by that lagging time without screening anything, and then moved it up to the wall clocks.
So the probation saved nothing, and added a wrong answer that neither release has alone.

| Option | Verdict |
|---|---|
| New nodes refuse the old one's jump | A majority of old nodes needs no consent. And `clock accept` needs a running timeline |
| New nodes do not vote for old ones meanwhile | Covers a late node too, but is a new rule of votes for one release |
| **Start no lagging timeline unless every node is known to screen** | Built |

**Fix.** A survey's answer names the node's release. If an old node answers, the wall clocks are believed at once, as that node would a second later. A silent node may be old until the upgrade is final,
so the start then waits for it, for a time service, or for `node lost`, and `status` says so.

**Tests.** `OutageOnProbationTest.timeDoesNotLagBesideANodeOfThePreviousRelease` and `norBesideASilentNodeThatMayBeOne` failed before.

## A node that goes back during a probation

Also found by reading. The others saw the old node and ended the probation 1.1 s after its start. With all nodes up it got its first lease only at 4 s.
But with another node down, its ranges held an election just then. In three simulated runs of three, it led by the lagging time for 0.2 to 0.3 s. The real 0.7.1 would show keys that expired in the outage, and give lifetimes that end early.

The code that answers is released, so a fix must keep it from leading.

| Option | Verdict |
|---|---|
| No probation until the upgrade is final | A few lines. But wrong wall clocks then expire keys for good, for a day or as long as `upgrade hold` lasts |
| No votes for an old node while time may lag | Frames do not name a release, and a node cannot tell a probation from clocks that disagree. Two old nodes need no vote |
| **A node on probation makes its directory one that 0.7.1 refuses** | Built |

Until the upgrade is final, an attempt that holds an outage back first has every node that answers write its identity in format 7. Each writes format 5 again once it knows that the time is settled.

**Cost.** A node that was stopped during a probation must run 0.8.0 once more before it can go back, even if all nodes go back at once. A node that cannot write the file holds the start up, as a silent one does. If a node is down and the other clocks disagree, the marks outlast `clock accept` by ten minutes.

**Tests.** `noNodeCanGoBackWhileItHasTheLaggingTime` and `theWayBackOpensAgainWhenTheProbationEnds`, in the same class.
Once, three real nodes went through it: 0.7.1 refused a marked directory, and after `clock accept` it opened all three.
