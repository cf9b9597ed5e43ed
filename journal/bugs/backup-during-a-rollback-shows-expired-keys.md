# A backup during a rollback showed keys that had expired

**Found by** a tester of restores, on real processes.

**How it showed.** 100 keys expired while `restore --replace` of their prefix ran. `scan --from` showed all of them in a full that was
taken 3.6 s later, and none of 100 such keys outside the prefix.

**Cause.** While a rollback runs, its keys are read as of its start. That one time also judged their deadlines: in the reader of
chains, in exports and in the cluster's fingerprint. All three agreed, so `backup verify` passed.

**Fix.** The reader judges deadlines at the chain's time. The export of a full and a fingerprint get that time beside the one that they
read at, and drop what has expired by then. They do so after replicas' checksums are made, so storage is unchanged.

Mending only the reader would have failed `verify` for fingerprints that 0.7.0 recorded. Such a one now passes if it is the backup's
plus exactly the keys that expired during the rollback.

**A mixed cluster** exports and hashes as 0.7.0 did, until all nodes are upgraded. New readers show its backups rightly. A fingerprint job
that is resumed after the upgrade's end, beside such keys, may hash some in each way and then match nothing.

**Test.** `ReplaceTest` and `ExpiringKeysTest`.

**Cost.** `verify` reads the rollback's keys once more, on one thread, if a recorded fingerprint differs.
