# A warning about folding outlasted its cause

**Found by** a tester, as a lead, and reproduced in the simulator with a retention of 2 s and an incremental every 5 s.

**How it showed.** `status` said for minutes that a schedule "could not fold its rounds", as their history was gone. Every moment
could be restored, and no rounds piled up.

**Cause.** An incremental overtook a wider round and let its history go, so the round failed. Only the next wider round cleared
the warning, and with frequent incrementals none fell due.

**Fix.** The trouble of a round is forgotten once any backup has got past its start.

**Test.** `ScheduleHoldTest.aWiderRoundThatAnIncrementalHasOvertakenLeavesNoWarning`.

**Cost.** None known.
