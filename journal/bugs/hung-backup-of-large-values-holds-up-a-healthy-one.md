# Hung backups of large values held up a healthy one

**Found by** reading, and reproduced by the tester of suspicions about backups, in 0.5.0.

**How it showed.** Two jobs with values of 4 MiB hung on their destination, and a healthy continuous backup fell 81 s behind.

**Cause.** A batch grows past its reservation to fit one value, and nothing keeps a part of the upload budget for other
collections.

**Fix.** A collection opens another batch only while it could not come to hold what is free, with the largest value counted for
each open batch. Each job can have one batch in any case.

**Tests.** `HungMemoryTest.hungBackupsOfLargeValuesLeaveRoomForAnother`.

**Cost.** Those single batches can take uploads to twice their budget, or 14% of the heap. On a heap under 256 MiB a job fills
fewer files at once.

**A second fix.** Each hung job still kept one value, and two dozen used up a heap of 512 MiB (`alsoTwoDozenOnASmallHeap`). An upload that is overdue
now loses its file: the thread gets it in parts of 256 KiB, and keeps at most two. If it ever wakes, it fails at the next part (`FilePartsTest`).
So a healthy job waits only until the hung uploads are overdue, which is 20 s at first. A large value is copied once more.
