# `--keep` stopped when encryption started

**Found by** the tester of backups, in 0.5.0.

**How it showed.** No plain backup was deleted for a whole period.

**Cause.** The plain full that replaced them was read back with the key, which refuses plain backups.

**Fix.** Reading back opens a plain backup without the key. Restoring with a key still refuses one.

**Tests.** `PlainAndEncryptedTest.plainBackupsAgeOutOnceThereIsAKey`.

**Cost.** None known.
