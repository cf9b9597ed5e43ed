# A rollback filled the disk, and could not be cancelled

**Found by** the tester of restores.

**Cause.** `--replace` skipped the check for room. Undoing it writes the old values, which a full node refuses.

**Fix.** It is refused unless all the backup's keys under the prefix fit once more. Undoing may use a full disk's reserve, as
deletes do.

**Cost.** A rollback of few differences under a prefix that is larger than the free space is refused too.

**A second fix.** The keys still stayed closed if the old values did not fit in that reserve. Undoing now [writes no values](../taking-versions-back.md), and its
three small entries for each range pass a disk's floor, as empty ones do. In a mixed cluster it waits as before.

**Left.** A range whose majority has turned a logged row away commits nothing after it, like any range that full disks hold up. Letting rows past the floor
spends the room that flushing and collecting need, and [nodes that did so](../full-disks.md) could not start again.
`UndoingTest.alsoIfTheFollowersFillWhileItWrites` shows that stall, and is expected to fail. It first passed by luck: on 0.7.1 it failed with two seeds of ten. Its delay of 600 ms
probably let the lease lapse, and the next leader lacked the row. With 200 ms and a steady flow of rows, 0.7.1 fails with nine.

It passed by luck again once the log's timing changed, just after an append's own size began to count against a nearly full disk. That looked like a fix, and is none: these disks
have no room at all. A trace showed that the last row arrived between the two followers' measurements, so one still took it and made a majority. The test now holds
one row back until both have measured, and the stall is as it was.

**Test.** `RestoreResourcesTest.aReplacementThatCannotFitIsRefusedButAPartThatFitsIsNot`, and `UndoingTest`.
