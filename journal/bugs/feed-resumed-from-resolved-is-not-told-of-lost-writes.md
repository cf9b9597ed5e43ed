# A feed that resumed from `resolved` was not told of lost writes

**Found by** a tester of repair, on real processes.

**How it showed.** A consumer had 50 versions above `resolved`, which a repair lost. It resumed from that time without an error.

**Cause.** Only a start inside the window was refused. But a bare timestamp does not say what its consumer has seen above it.

**Fix.** The cursor notes when its feed was started. A loss between the feed's time and then gives `TOOOLD`. A cursor from before the window still
goes through. See [the design](../breaks-in-history.md).

**In a mixed cluster** the check holds only for a feed's first page, on upgraded nodes.

**Test.** `FeedInRepairTest`.

**Cost.** No new feed of repaired keys can start before their window's end.
