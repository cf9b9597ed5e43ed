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

**A second fix,** for two gaps that a tester of the first found on real processes.

- If `backup merge --as-of` of 0.7.0 was given such a moment, its empty full was restored, and the time from there on counted as proven. A merged full's id has the time of
  its state, which `ProvenPast` took for a job's start. Now that id proves nothing while the full that it was merged from is listed, and its claim needs `formed` like any other.
- Without `--key-file`, `backup list` showed that period of an encrypted full as restorable, since `formed` was sealed in the configuration. It is now a field of the manifest itself,
  which 0.7.0 ignores. Doubting every sealed claim also worked, but listed the past of each new encrypted full as unproven.

`EarlierReleasesTest` has both, and sound merged fulls with and without their inputs. **Cost:** while its base is listed, an empty full that 0.7.0 merged of a moment between the
founding and the first backup is refused, as that moment of the base is.

**A third fix,** for when the base is deleted or damaged. Take two clusters of 0.7.0 that have never held a key, one formed before a moment and one after it. Take a full with
history of each, merge that moment, and delete the base. What is left differs only in ids, so a reader must restore both or refuse both. It used to restore both, because that is also
what pruning leaves of every sound empty cluster. That was the wrong choice: an empty state is of no use to anybody, and a false one can replace live keys.
A merged full's id now never proves anything. A new merge always sets `formed`, since none begins at a moment in doubt.

**Cost of that.** A moment without any key, in a full that 0.7.0 merged, is refused once its inputs are gone. `EarlierReleasesTest.alsoOnceItsBaseIsDeleted` and the test after it show both.
