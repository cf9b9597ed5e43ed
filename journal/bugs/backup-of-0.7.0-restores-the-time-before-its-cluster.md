# A backup of 0.7.0 restored the time before its cluster as empty

**Found by** a tester of the operator's tools. [The first fix](moment-before-the-cluster-existed-restores-empty.md) mended only new backups.

**How it showed.** A full `--with-history` of a young cluster claimed four hours. A moment before the founding was listed as restorable, and gave no keys.

**Cause.** Releases 0.6.0 and 0.7.0 set `sound_past` without a thought of the founding, and readers took their word.

**Fix.** A new full sets `formed` too. Without that, its claim does not count, so the time before the cluster's first backup is unproven: a moment with keys is restored,
and one without is refused. Nothing in an old backup dates the founding. The field is read from the manifest, since a flag in the log would change a format that 0.7.0 reads.

**In a mixed cluster** a leader or command of 0.7.0 ignores the field, and restores as before.

**Test.** `EarlierReleasesTest.aFullOf070DoesNotProveThatItsClusterHadBeenFormed`.

**Cost.** `backup list` shows that period of an old full as unproven, and a moment in it at which the cluster [really was empty](really-empty-moment-is-refused.md) is refused.
A listing reads the manifests of the fulls that reach into it.

**Open,** found by a tester of this fix on real processes. If `backup merge --as-of` of 0.7.0 was given such a moment, its empty full is restored, and the time from there on
counts as proven. A merged full's id has the time of its state, which `ProvenPast` takes for a job's start. Ignoring those ids was not tried: pruning can leave no other
evidence, and sound empty moments would then be refused. `EarlierReleasesTest.norDoesAFullThat070MergedOfSuchAMoment` is expected to fail.

Without `--key-file`, `backup list` shows that period of an encrypted full as restorable. A restore has the key, and refuses it.
