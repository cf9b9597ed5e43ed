# Backups stop while the metadata leader alone cannot reach the store

**Found by** the tester of suspicions about backups, in 0.5.0.

**How it showed.** A full stayed at 100%, and no round was saved, although two other nodes could reach the store.

**Cause.** Only the coordinator writes marks and manifests, and nothing hands that step or the leadership on.

**Not fixed.** No fix was tried. Moving the leadership at every outage of a store would disturb splits and jobs, so another node
has to be shown to reach it first.

**Tests.** `OneNodesTroubleTest.aBackupCompletesWhileTheCoordinatorAloneCannotReachTheDestination`, as a known issue.
