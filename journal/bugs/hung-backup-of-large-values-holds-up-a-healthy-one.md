# Hung backups of large values hold up a healthy one

**Found by** reading, and reproduced by the tester of suspicions about backups, in 0.5.0.

**How it showed.** Two jobs with values of 4 MiB hung on their destination, and a healthy continuous backup fell 81 s behind.

**Cause.** A batch grows past its reservation to fit one value, and nothing keeps a part of the upload budget for other
collections.

**Not fixed.** No fix was tried. Each collection needs a share of the budget that is charged before a page is read.

**Tests.** `HungMemoryTest.hungBackupsOfLargeValuesLeaveRoomForAnother`, as a known issue.
