# A power cut brings an upgrade's refusals back

**Open.** **Found by** `cluster` seed 40233 at 894506db, once the simulator accepted such refusals only until every node knew of the upgrade's end.

**How it showed.** All nodes lost power just after that moment. After the start, `run` and a transfer got `CROSSGROUP`. Nothing was written wrongly.

**Cause,** not confirmed. A node had not yet saved that the upgrade was over, and answered by its disk before it had heard from the metadata leader.
[Feeds had the same bug.](feed-is-refused-as-if-not-upgraded.md) No fix was tried.

**Test.** `SimulationTest.aPowerCutJustAfterAnUpgradeBringsNoRefusalBack` runs that seed, and is expected to fail. A change of timing can hide the bug from it.
