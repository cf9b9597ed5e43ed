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
