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

**The listing.** If its cluster added no backup with 0.6.0 in those 14 days, such a moment was still listed as restorable, and then
refused. A listing has only manifests, so it cannot see when the keys of a full with history begin. Reading the data would tell,
but where there are no keys that reads the whole full. So `backup list` now promises only what manifests prove, and calls the rest
*unproven* (`ProvenPast`). A cluster behind its gate starts no backup and has no version, so its first job, or its first backup with a
version, proves all later moments. One full with `sound_past` proves them all.

The restore's guard asks the same function, so nothing that is listed as restorable is refused. The guard had been only in the
restore: `fingerprint URI` gave the hash of no keys without a word. Both now go through `Archive.state`.

**Test.** `DisasterTest.aMomentBeforeTheRecoveryIsNeitherBackedUpNorFingerprinted` and
`theHistoryOfARecoveredClusterStartsWithItsRecovery`; `EarlierRecoveryTest`; `EarlierReleasesTest`.
