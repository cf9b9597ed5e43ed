# Mounting two volumes again stopped healthy ranges

**Found by** the tester of operations. Two of five nodes started without their volumes, and `status` said to start the old nodes. When the operator did, other ranges lost their majority.

**Cause.** The two empty stand-ins were filled like any node. The old nodes then took their addresses back, which ended both at once.

**Fix.** `StandIns`: of the nodes at addresses that some range needs back for its majority, only the first gets replicas. It is a minority of every range. Leaving all of them
empty was simpler, but in a cluster of four it would have kept the healthy ranges short of a replica.

**Test.** `EmptyDiskTest`.
