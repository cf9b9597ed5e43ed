# One gate for upgrades

**Problem.** Sixty lines in 31 files asked whether every node had reached 0.4.0, 0.5.0 or 0.6.0, and a table kept the fields that an old coordinator dropped.
Each new feature would have had to think about every mix. The handshake could not refuse old nodes, since 0.4.0 to 0.6.0 state the same versions.

**Choice.** A node talks only to this release and the one before. `Cluster.isUpgraded()` means that every node runs this one, and is the only check.

| Question | Answer | What lost |
|---|---|---|
| How is a node of 0.5.0 told from one of 0.6.0? | Its hello is one byte shorter. Both ends of a call check that. Old clients are still let in | Raising the oldest version that we accept would refuse 0.6.0 too |
| Should a node refuse a directory whose cluster never reached 0.6.0? | No. A stopped cluster of any release must open | It would have stopped a mistaken upgrade earlier |
| When does a new cluster's gate open? | At its founding, with the lowest release among the founders | After the first reports, as before: new features would be refused for a second, and for ever if a founder died at once |
| Can a node go back before the gate opens? | No: its store is marked at its first start | Marking at the gate was built first (44cdfd32). It would need every local format to wait too, and a test of each |
| A backup job that an old release left unfinished? | It is marked as one that may lack keys, if its plan lacks the field that 0.6.0 added | Failing it needs a second rule for a job that is already publishing. The mark is too cautious for jobs of 0.5.0 |

Starting timelines and lockouts no longer waits for a gate, so a new cluster's first seconds changed. Two simulated tests failed on that. One raced its own retention.
The other showed that spreading could leave a node short of leases, which was then fixed.

`UpgradeGateTest` holds the gate shut with a node that reports the previous release. The refusal of 0.5.0 was tested with its hello's bytes.

## A gate for each release

The one gate asked for `Release.CURRENT`. Raising that number for 0.7.1 would have shut the gate again during the next upgrade, and so turned off transactions,
expiry, feeds, imports and repairs in a cluster that was using them. Each gate now names its release: `hasReached(Release.V0_7_0)`.

Deleting the gates of 0.7.0 and refusing 0.6.0 lost. A cluster may be half way from 0.6.0, with a node that is down, and no handshake can refuse a node that does not run.
A repair also wrote `CURRENT` into the metadata group that it founded, which would have opened the new gate beside nodes of 0.7.0. It now writes what the cluster had reached.
