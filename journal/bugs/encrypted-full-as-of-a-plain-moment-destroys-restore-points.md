# An encrypted full of a plain moment destroyed restore points

**Found by** the tester of backups, in 0.5.0.

**How it showed.** After encryption began, an operator took a full `--as-of` a moment of the plain chain. `--keep` took
it for the base of the later plain incrementals, and deleted their real base.

**Cause.** Only `verify` told plain backups from encrypted ones. Pruning and restoring went by time alone.

**Fix.** `RestorableTimes` now keeps a chain within one cluster's plain backups, or within its encrypted ones. An
encrypted full replaces plain backups only once it is past them all.

**Tests.** `PlainAndEncryptedTest`.

**Cost.** Plain backups can stay for one more full.
