# A standby kept the writes that a repair had lost

**Found by** a tester of the operator's tools, on real processes.

**How it showed.** A standby had applied a backup with 50 lost writes. It was promoted after two later fulls, and had 301 keys where its source had 251.

**Cause.** A new schedule's rounds led on from that backup, and a standby compares its keys with a full only if nothing leads on.

**Fix.** That of [the schedule that followed such a backup](new-schedule-follows-a-backup-with-lost-writes.md), also in a mixed cluster.
A standby that has already applied such rounds is not mended.

**Test.** `BackupsInRepairTest.neitherANewScheduleNorItsStandbyGoesOnFromABackupWithLostWrites`.

**Cost.** The standby compares all its keys once.
