# A copy erased the old replica before it had the new one

**Found by** reading, and shown on real processes by the tester of repairs.

**How it showed.** A node came back from beyond the log's reach, and was sent a copy. The two others were lost during it. None of the 3,000 keys that it had brought back was left. Started after the loss, it kept them all.

**Cause.** The receiver made the replica hollow when it accepted the offer, and erased merged replicas and remnants in the way.

**Fix.** [The parts are staged](../remnants.md#the-copys-own-span) beside whatever has keys there, and take its place after the last.

**Cost.** The disk holds both for that time, for at most eight ranges. Rows are written once more, in parts of 512 KiB with a sync each. A node that missed a split gets the right half only after the left.

**What still erases first.** A disk that the staged parts have filled, or that has had no room for a minute. A damaged replica, which no repair uses. The left half of a missed split, if the right half can commit nothing until it has been copied.

**Test.** `StagedCopyTest`.
