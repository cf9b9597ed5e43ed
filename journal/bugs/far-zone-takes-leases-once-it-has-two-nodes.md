# A far zone takes leases once it has a second node

**Found by** the tester of leaders and placement.

**How it shows.** One zone of three is 70 ms away, and holds no leases. A fourth node is added there, as for a replacement. The zone then holds half of the leases, and the warning is gone.

**Likely cause.** `LeadJudge.ofLinks` counts links and not zones, so the two near nodes seem as far as the others.

**Open.** Work distance out between zones.

**Test.** `PlacementLimitsTest.aFarZoneHoldsNoLeasesOnceItHasASecondNode`, which is expected to fail.
