# Nodes that give their leases away get no rebuilt replicas

**Found by** the tester of leaders and placement.

**How it shows.** Of five nodes, two cannot reach each other. A third dies, and its ranges on the two others stay at two replicas, though either spare node reaches both. `status` says only that the two give their leases away.

**Likely cause.** `Agent` reports every ruling against leases as `unfit`, and `Members` then counts the node as no receiver, even for a repair that has no other.

**Open.** Let repairs prefer other nodes, and fall back on these. Have `status` say why a range is not rebuilt.

**Test.** `PlacementLimitsTest.aDeadNodesReplicaIsRebuiltThoughTheTwoSpareNodesCannotReachEachOther`, which is expected to fail.
