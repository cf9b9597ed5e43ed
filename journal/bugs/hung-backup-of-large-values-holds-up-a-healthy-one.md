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

**Left.** Each hung job keeps one value. Two dozen of them with values of 4 MiB use up even that on a heap of 512 MiB
(`alsoTwoDozenOnASmallHeap`, expected to fail). A thread that hangs cannot be made to let go, and a job cannot know a value's size
before it has read it. So going on beside all 32 jobs takes a quarter of that heap, which has been promised to others: the
node would risk running out of memory to spare a backup its wait. By calculation there is room for them from 2 GiB on.
