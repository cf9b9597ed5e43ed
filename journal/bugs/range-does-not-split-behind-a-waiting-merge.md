# A range does not split behind a merge that waits for a far zone

**Found by** the tester of leaders and placement.

**How it shows.** One zone is 160 ms away. Placement begins to merge two small ranges that are being written. One then grows to ten times `range.max-size` and does not split, and `status` says nothing.

**Likely cause.** The merge cannot freeze a written range within 100 ms, and `Operations` retries it for an hour. Meanwhile `Placer` plans nothing for either range, and never asks whether they are still small.

**Open.** End a planned move once its reason has gone or a split is due. Give a merge whose replicas are in place a short timeout and a long rest.

**Test.** `PlacementLimitsTest.aRangeThatOutgrowsItsLimitSplitsWhileItsMergeWaitsForAFarReplica`, which is expected to fail.
