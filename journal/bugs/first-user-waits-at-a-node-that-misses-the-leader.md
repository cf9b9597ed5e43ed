# A cluster's first user waits at a node that misses the metadata leader

**Open.** **Found by** a tester of the fixes to rights, on real processes.

**How it showed.** One of five nodes was cut off from the metadata leader alone, and the cluster's first named user was then made. That node gave the user
`UNAVAILABLE` until the cut healed, and served the roles. It was seen once, without a valid control; in the simulator, removing the condition below cures it.

**Cause.** A node [asks the voters](../rights-as-a-lease.md) only if it already knows of a user.

**Not fixed.** Without that condition, every node of a cluster without users would call each voter every 2 s while there is no leader. That was not measured
with many nodes. Asking only after a named user has been refused would avoid it, and was not tried.

**Test.** `UsersTest.aNodeThatMissesOnlyTheMetadataLeaderLearnsOfTheFirstUserThroughAVoter` is expected to fail.
