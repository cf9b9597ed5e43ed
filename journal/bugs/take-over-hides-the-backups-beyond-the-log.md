# A take-over hid the backups beyond the log

**Found by** a tester of the fixes to collections, on real processes.

**How it showed.** A log had lost two entries. A new cluster restored all 40 keys and took the collection over. The former cluster's
newest state, read with `--cluster`, then had 20, with no warning.

**Cause.** The search [beyond the log](../beyond-the-log.md) began after the newest backup of any cluster.

**Fix.** If a cluster is named, it begins after that cluster's newest.

**A mixed cluster.** The metadata leader decides. One of 0.7.0 goes by the log alone.

**Test.** `CollectionRepairTest.aSuccessorsBackupDoesNotHideThoseBeyondTheLog`.

**Cost.** Reading a former cluster's newest state lists all the manifests since.

**Left.** After the successor's first backup, `backup list`, `verify` and `delete` see those backups only once `backup reindex` has run.
