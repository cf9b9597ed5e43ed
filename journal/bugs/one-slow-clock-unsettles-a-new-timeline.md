# One slow clock unsettles the time as a timeline begins

**Found by** `WallClockTest.oneWrongClockAndAnOrdinaryPowerCutUnsettleNothing`, when an unrelated timer shifted its seed. At b425f5b8 it failed for 4 of 20 moments of the power cut.

**How it showed.** Times of day in a period of four seconds were refused, although four of five clocks were right.

**Cause.** A node takes the latest time that a majority of the members' wall clocks have reached. Just after a timeline began, it had heard
three of five, so that was the slowest of the three.

**Fix.** While some members have not answered, clocks that seem to be behind must do so at two ticks in a row. An unsettled period begins earlier than that anyway.

**Second fix.** Two ticks were too short. After other changes had shifted the timing, the same test had three of five members answer for two ticks in a row, one of
them slow. A lag must now last 2 s, unless all members answer. The period still begins where the lag was first seen.
