# A full disk stayed full for minutes after the runbook's deletes

**Found by** a tester of the core, on real processes.

**How it showed.** A disk of 1 GiB filled, and a third of the keys were deleted. With a retention of 10 s, writes were refused for six more minutes.

**Cause.** Without room, a GC pass was cut down to the two oldest runs. The deletes were in the newest. So the oldest run, which is
most of the store, was rewritten once for each run before the first delete met its value.

**Fix.** Such a pass takes the neighbouring runs that are cheapest to join (`DiskRoom.cheapestThatFit`). The change is local to a node, so a mixed cluster is not affected.

**Test.** `DiskRoomTest.aLargeOldRunIsNotRewrittenForEachSmallRunAboveIt`. Without the fix it wrote 13 MB for a store of 1 MB. It allows 3 MB.

**Cost.** Garbage in the oldest run waits until the smaller runs have been joined.
