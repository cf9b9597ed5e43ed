# The first key cut a paused schedule's hold short

**Found by** the tester of backups, in 0.5.0.

**How it showed.** Encryption began during a pause. The pause outlasted `history.retention`, and left a gap.

**Cause.** The change of key replaced the hold with one that lasted a retention, in place of `history.max-hold`.

**Fix.** `HeldHistory` derives the hold from the schedule's row, today's settings and the disks. No event sets or ends
one.

**Tests.** `KeyChangeTest.aPauseAndAFullByHandAfterTheFirstKeyLeaveNoGap`.

**Cost.** None known.
