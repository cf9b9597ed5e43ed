# Encrypted rounds followed a plain chain

**Found by** the tester of backups, in 0.5.0.

**How it showed.** Encryption began just as the store answered a plain incremental's manifest. The schedule went on
listing encrypted backups, with no warning, and no restore could open them together with their plain full.

**Cause.** The key marked the schedule as needing a full, and the plain job's success cleared that mark. The check
before publishing took any backup of the cluster for a parent.

**Fix.** `RestorableTimes` now keeps a chain within one cluster's plain backups, or within its encrypted ones. So such
an incremental is refused, and those that 0.5.0 left are not listed as restorable. A success mends the chain only if the
job had the schedule's kind of key.

**Tests.** `PlainAndEncryptedTest`, and `KeyChangeTest`, which changes the key before each of sixty calls to the
destination.

**Cost.** None known.
