# A backup or restore of a moment before a recovery was complete and empty

**Found by** the tester of suspicions about backups (`backup create --as-of`), and the tester of restores (`--with-history`).

**How it showed.** After `init --restore`, a backup as of an earlier time held no keys and passed `verify`. One with history
listed the hours before the recovery as restorable, and a cluster that was restored to one of them opened empty.

**Cause.** A restore's window of unreadable times began at its own fence. The gate had hidden every key since time 0.

**Fix.** The window of a restore behind the gate starts at 0. Jobs refuse those times, and manifests note them in the field
that every release reads. A moment that only one cluster's backups can restore no longer needs `--cluster`.

**Left.** A recovery that 0.5.0 planned keeps its shorter window until that leaves the history, and backups that are already
written look like those of a cluster that was empty.

**Test.** `DisasterTest.aMomentBeforeTheRecoveryIsNeitherBackedUpNorFingerprinted` and
`theHistoryOfARecoveredClusterStartsWithItsRecovery`.
