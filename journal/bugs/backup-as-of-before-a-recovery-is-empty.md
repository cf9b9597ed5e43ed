# A backup or restore of a moment before a recovery was complete and empty

**Found by** the tester of suspicions about backups (`backup create --as-of`), and the tester of restores (`--with-history`).

**How it showed.** After `init --restore`, a backup as of an earlier time held no keys and passed `verify`. One with history
listed the hours before the recovery as restorable, and a cluster that was restored to one of them opened empty.

**Cause.** A restore's window of unreadable times began at its own fence. The gate had hidden every key since time 0.

**Fix.** The window of a restore behind the gate starts at 0. Jobs refuse those times, and manifests note them in the field
that every release reads. A moment that only one cluster's backups can restore no longer needs `--cluster`.

The tester of runbooks and upgrades then showed that a cluster which 0.5.0 had recovered went on taking such backups after its
upgrade. `Provenance` now knows that job: no restore had succeeded before it. While its row lasts, 14 days, every new manifest
notes its window. That takes the earlier backups out of what is listed as restorable, and `verify` names them.

Without such a manifest, a restore of all keys refuses a moment that has no key and is older than its full backup's start.

**Cost.** That also refuses such a moment of a cluster that really was empty, unless [its full says so](really-empty-moment-is-refused.md). Finding no key can read the whole full.

**Left.** If its cluster adds no backup with 0.6.0 in those 14 days, such a moment is listed as restorable, and then refused
(`norAreTheFirstMomentsOfOneWithHistory`, expected to fail). A plain full without any version is the exception: its manifest shows
all that a restore asks. A listing has only manifests and no key, so it cannot see when the keys of a full with history begin, nor
whether an encrypted one vouches for its past.

**Test.** `DisasterTest.aMomentBeforeTheRecoveryIsNeitherBackedUpNorFingerprinted` and
`theHistoryOfARecoveredClusterStartsWithItsRecovery`; `EarlierRecoveryTest`.
