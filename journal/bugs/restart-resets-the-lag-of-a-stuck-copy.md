# A restart resets the lag of a copy that is stuck

**Found by** the tester of outside services.

**How it shows.** A copy is 79 s behind. After the metadata leader's restart the metric says 12, so each new leader ends the page for an hour. The warning in `status` stays.

**Likely cause.** `Copies` counts from the start of its term.

**Open.** Keep `levelAt` in the metadata, or count from the oldest backup that the copy lacks.

**Test.** `ScheduleLimitsTest.theLagOfACopyThatIsStuckOutlastsTheMetadataLeader`, which is expected to fail.
