# Changing a schedule left a silent gap

**Found by** a tester of time and schedules, on real processes.

**How it showed.** The last incremental was older than the retention. The operator dropped the schedule and created it again, as the manual
says. 40 s could never be restored, and nothing warned.

**Cause.** The drop released the hold at once, and `status` named no gap that began before the present schedule.

**Fix.** A dropped schedule's hold lasts for one more retention, like that of a finished backup. Holding until `history.max-hold` would
make every real drop cost that much disk. If the new schedule comes later still, `status` names the gap, as long as a job of the old one is on record.

**A mixed cluster.** The hold is of a kind that 0.7.0 knows. A leader of 0.7.0 still releases at once.

**Test.** `RestorePointsTest`.

**Cost.** After a drop, space is freed one retention later.
