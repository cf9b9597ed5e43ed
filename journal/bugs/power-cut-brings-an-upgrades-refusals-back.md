# A power cut brings an upgrade's refusals back

**Found by** `cluster` seed 40233 at 894506db, once the simulator accepted such refusals only until every node knew of the upgrade's end.

**How it showed.** After a power cut and the end of an upgrade from 0.6.0, `run` and a transfer got `CROSSGROUP`. Nothing was written wrongly.

**Cause.** A power cut closes no connection. The client still had an idle one to a process of 0.6.0, and refused by that process's hello without sending anything.
The first guess was a node that had not yet saved the upgrade's end. That was wrong for this seed, but directed tests showed it too, in two forms.

| Who went by old news | Fix | Test in `UpgradeGateTest` |
|---|---|---|
| The client | It asks for the time first, and refuses only if the connection outlasts that | `aClientRefusesNothingByTheHelloOfAProcessThatIsGone` |
| A restarted node refused new kinds of write by its disk | It answers `UNAVAILABLE` until it has heard from the metadata leader, [as for feeds](feed-is-refused-as-if-not-upgraded.md) | `aCrashJustAfterAnUpgradeBringsNoRefusalBack`, `aPowerCutJustAfterAnUpgradeBringsNoRefusalBack` |
| A metadata leader started its jobs by its own disk, and so in the way of 0.7.0, on rows of 0.7.1 | It takes the release from its rows first | `aMetadataLeaderThatHasForgottenTheUpgradeKnowsOfItBeforeItsJobsStart` |

**A stall of 20 s.** With a power cut and no outage, the second test's write timed out. The test was at first changed to kill the nodes, with the cause unknown.
It is [the wait of a cluster that is not upgraded](../time-after-an-outage.md), 19.8 s less the outage, in `TimelineChange.shownAheadNanos`. The error named the upgrade only since that was the last answer.
With the wait taken out, the write took under 5 s, and `TimeAfterOutageTest` got a write below a time that had been shown.

The wait must stay. A node shows unlogged times until it hears of the upgrade's end, and these disks do not show that any had heard. Later news does not help, since an upgrade can also end after the start.
The test cuts the power again, for 0, 10 and 20 s, and allows the write 5 s beyond what is left of the wait.

**A mixed cluster.** No message or entry changes. Earlier nodes and clients answer as before.

**Cost.** Beside a node of 0.6.0, a refusal takes one more round trip. A node that starts during that upgrade while the metadata group is down gives `UNAVAILABLE` in its place.
