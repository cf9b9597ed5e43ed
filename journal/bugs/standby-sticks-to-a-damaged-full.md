# A standby sticks to a damaged full

**Found by** a tester of the operator's tools, on real processes of 1e6324aa.

**How it showed.** A standby met a full with a changed bit while that was the newest backup. Sound incrementals then ran past it, but
`job promote` never ended, and `--at-once` lost their writes.

**Cause.** After two failures `NextRound` always chose the newest full. It took for granted that the incrementals had failed.

**Fix.** From the second failure on, the two ways take turns.

**Test.** `StandbyTest.itLeavesADamagedFullForTheIncrementalsThatRunPastIt`.
