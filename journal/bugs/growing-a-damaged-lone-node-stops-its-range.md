# Growing a damaged lone node stopped its range

**Found by** a tester of [the fix for retries of a damaged key](retries-of-a-damaged-key-stop-a-feed.md), on real processes.

**How it showed.** Two nodes joined a cluster of one that had a bad block. The next write that read a key in it stopped the whole range, sound keys included,
until the block could be read again.

**Cause.** The range got a learner, whose copy met the block again and again. [Only a range's only member](one-write-stops-a-lone-range.md) may fail such a write.

**Fix.** A range's only voter takes no learner while it is damaged, and drops one whose copy has just met damage. That learner has no data, so no sound replica is lost.
Placement goes on asking, and the range grows once it can be read.

**Open.** A write that meets the block while the range still has a learner stops it, as when the write gets there before the copy. Failing that write was not tried. A learner that
finishes an earlier copy would apply it with success, so the log would have to be kept from every learner up to that entry, also after a crash.

**In a mixed cluster** these are ordinary changes of members, and no entry is applied differently. A leader of 0.7.0 keeps its learner.

**Tests.** `OnlyReplicaTest.itGoesOnAfterNodesHaveJoinedAndIsCopiedOnceItCanBe`. The one after it is expected to fail.

**Cost.** Once such a range can be read again, it may wait some seconds longer for its replicas. If the damage was outside the history's files, it waits for its node's restart.
