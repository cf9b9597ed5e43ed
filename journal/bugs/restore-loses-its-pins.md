# A restore lost its pins

**Found by** reading, and shown in the simulator.

**How it showed.** Some nodes froze for a minute as a standby's keys opened. The job completed, and only 17 of its source's 59 pinned boundaries ever came back.

**Cause.** A split gives up after 30 s. The job logged that, ended, and deleted the row with the boundaries.

**Fix.** A complete job that has not made its pins leaves the row behind, and the metadata leader tries until they are made. That also covers a job that a repair ends.
Keeping the job running would have held up `init --restore` and `declare-successor`, though the keys were open.

**In a mixed cluster** a leader of 0.7.0 does not see the row, which waits for an upgraded one.

**Test.** `RestoredRangesTest.pinsComeBackAlthoughRangesAreOutOfReachAsTheRestoreEnds`.

**Cost.** A boundary that an operator merges away while pins are owed comes back.
