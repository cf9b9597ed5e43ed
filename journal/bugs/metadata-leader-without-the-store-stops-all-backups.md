# Backups stopped while the metadata leader alone could not reach the store

**Found by** the tester of suspicions about backups, in 0.5.0.

**How it showed.** A full stayed at 100%, and no round was saved, although two other nodes could reach the store.

**Cause.** Only the coordinator writes marks and manifests, and nothing handed that step or the leadership on.

**Fix.** When a call to a collection fails or lasts, the leader reads the identity of each collection in use. If it misses one, the
other voters try too. It hands the lead to one that sees them all as well, and one better, three times in a row (`Succession`).
So an outage of the store moves nothing, and the lead cannot go round in a circle. At first the comparison only read, so a leader
that alone could not write kept the lead. After a failed call, or 30 s of calls without a break, each node now also writes and deletes `identity/probe-NODE` in the
collections that its cluster owns.

**Tests.** In `OneNodesTroubleTest`: `aBackupCompletesWhileTheCoordinatorAloneCannotReachTheDestination`,
`alsoWhileItAloneCanOnlyRead`, `alsoIfItsWritesHangAndSoNeverFail`, and the `roundsGoOn` and `theLeadStays` tests.

**Cost.** A small read of each collection every 3 s, while calls are under way or failing, and an empty file while they fail or last. The new term repeats a few seconds of each job.

**Left.** A leader keeps the lead if its every heir lacks another collection.
