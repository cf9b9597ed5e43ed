# The first key, set during an incremental, left a gap

**Found by** the tester of backups, in 0.5.0.

**How it showed.** The plain job failed, as documented. The first encrypted full then lacked the history since the last
plain backup.

**Cause.** The failure [released the schedule's hold](failed-incremental-lets-the-schedules-history-go.md).

**Fix.** `HeldHistory` derives the hold from the schedule's row, today's settings and the disks. No event sets or ends
one.

**Tests.** `KeyChangeTest.theFirstKeyFailsARunningIncrementalAndKeepsItsHistory`.

**Cost.** None known.
