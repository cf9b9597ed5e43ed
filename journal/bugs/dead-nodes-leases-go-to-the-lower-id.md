# A dead node's leases go to the survivor with the lower id

**Found by** the tester of sixty nodes.

**How it shows.** Of 100 leases, that survivor got 51 at no distance, 75 at 60 ms, and all at 150 ms. On sixty nodes, one went from 61 leases to 373 and stalled for 11 s, though even elections would hardly have saved it.

**Likely cause.** Candidates stand within 30 ms of each other, so on a slower path all elections tie, and `Elections` gives each to the lower id.

**Open.** Rank rivals by a hash of range and node, which gave 47 and 53 in a trial, and delay a candidate by its share of leases. Two releases would rank differently, so that must wait for an upgrade's finalization.

**Test.** `PlacementLimitsTest.twoSurvivorsThatAreFarApartShareADeadNodesLeases`, which is expected to fail.
