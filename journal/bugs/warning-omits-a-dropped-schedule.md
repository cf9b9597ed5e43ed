# The warning about a replica that differs left out a dropped schedule's rounds

**Found by** a review of 0.4.0, by reading.

**Cause.** Rounds have no rows, so the warning named the continuous schedules that still existed.

**Fix.** It also names each schedule that a listed job came from and that is gone. That needs no new record, and so covers
schedules dropped before the upgrade. It may name one that made no rounds.

**Test.** `ReplicaAuditTest.theWarningNamesTheRoundsOfADroppedSchedule`.
