# A client that had followed a restore could never update a restored key on `UnchangedSince`

**Found by** the tester of clients through failovers, before 0.6.0 was released.

**How it showed.** A loop that read a key, and wrote on `UnchangedSince` of its version, got `TOOOLD` for ever.

**Cause.** [The refusal of a former cluster's timestamps](scan-at-a-given-timestamp-ends-early.md) covers all up to the move, and
restored keys are stamped before that.

**Fix.** With such a timestamp the condition becomes `HasVersion`. It holds if the key still has exactly that version, which
shows that the timestamp is this cluster's. Otherwise it fails like any condition, and the program reads again.

**An option that lost.** A lower bound, such as the start of the restore. A standby stamps its keys while the old cluster still serves.

**Tests.** `DisasterTest.aClientThatHasFollowedRefusesTheTimestampsOfItsFormerCluster`.

**Cost.** None that is known.
