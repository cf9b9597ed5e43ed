# Backups stopped while the metadata leader alone could not reach the store

**Found by** the tester of suspicions about backups, in 0.5.0.

**How it showed.** A full stayed at 100%, and no round was saved, although two other nodes could reach the store.

**Cause.** Only the coordinator writes marks and manifests, and nothing handed that step or the leadership on.

**Fix.** When a call to a collection fails or lasts, the leader reads the identity of each collection in use. If it misses one, the
other voters try too. It hands the lead to one that sees them all as well, and one better, three times in a row (`Succession`).
So an outage of the store moves nothing, and the lead cannot go round in a circle.

**Tests.** In `OneNodesTroubleTest`: `aBackupCompletesWhileTheCoordinatorAloneCannotReachTheDestination`,
`roundsGoOnWhileTheCoordinatorsCallsToTheDestinationHang`, and the two `theLeadStays` tests.

**Cost.** A small read of each collection every 3 s, while calls are under way or failing. The new term repeats a few seconds of each job.

**Left.** The comparison only reads, so a leader that alone may not write keeps the lead (`alsoWhileItAloneCanOnlyRead`, a
known issue). So does one whose every heir lacks another collection.
