# A cluster's first user waits at a node that misses the metadata leader

**Found by** a tester of the fixes to rights, on real processes.

**How it showed.** One of five nodes was cut off from the metadata leader alone, and the cluster's first named user was then made. That node gave the user
`UNAVAILABLE` until the cut healed, and served the roles. It was seen once, without a valid control; in the simulator, removing the condition below cures it.

**Cause.** A node [asks the voters](../rights-as-a-lease.md) only if it already knows of a user.

**Not done.** Without that condition, every node of a cluster without users would call each voter every 2 s while there is no leader.

**Fix.** A node that misses only the metadata leader now [reaches it through a voter](../relays.md), so it hears of the user as it hears of any setting.

**Test.** `UsersTest.aNodeThatMissesOnlyTheMetadataLeaderLearnsOfTheFirstUserThroughAVoter`.
