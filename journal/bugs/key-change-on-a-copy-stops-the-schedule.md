# A change of key on a copy stopped the original's schedule

**Found by** the tester of backups, in 0.5.0.

**How it showed.** `backup change-key` on a copy succeeded, and every later backup to the original failed.

**Cause.** A copy has the same id, and the id alone chose the schedule that got the key.

**Fix.** The schedule takes the key only if its own collection has it.

**Tests.** `KeyChangeTest.changingACopysKeyLeavesTheScheduleAlone`.

**Cost.** None known.
