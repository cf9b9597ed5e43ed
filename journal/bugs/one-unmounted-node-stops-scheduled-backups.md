# One node without its share stopped every scheduled backup

**Found by** the tester of connectors and runbooks, before 0.6.0 was released. The check is as old as 0.5.0.

**How it showed.** One node of three had an empty mount point, or lacked the key file. No scheduled backup began in 130 s, though one was due
every 10 s. They went on once that node was killed.

**Cause.** A backup began only if no live node objected to the destination. That guards against a directory that is not shared.

**Fix.** A scheduled backup begins if only a minority objects. Each node still looks for the job's mark before it writes, and gives its
share of the work up if it finds none. A backup by hand is still refused, since its operator is there to be told.

**What that broke.** A node with another key was passed over too, but then failed the job at its first export. The second tester of the fixes to backups
found it. Letting such a node give its share up was wrong too: the third tester of the fixes to backups replaced the key on every node, and the job waited for ever. So a backup
still waits at its start for a node with another key, as in 0.5.0.

**Tests.** `OneNodesTroubleTest.scheduledBackupsGoOnWhileOneNodeHasNotMountedTheShare`, `oneWaitsWhileANodeHasAnotherKey`, `aBackupFailsOnceItsKeyHasBeenReplacedOnEveryNode` and `butNotIntoADirectoryThatOnlyTheCoordinatorSees`.

**Cost.** Such a node is named in the metadata leader's log, and no longer by `status`.
