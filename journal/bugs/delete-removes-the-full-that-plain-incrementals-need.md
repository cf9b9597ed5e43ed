# `backup delete` removed the full that plain incrementals needed

**Found by** the tester of leads on backups, in 0.5.0.

**How it showed.** Once a schedule had begun to encrypt, its only plain full could be deleted. The plain incremental
stayed listed, and its moments were gone.

**Cause.** The first encrypted full, which has history, was taken for a base of that incremental.

**Fix.** `RestorableTimes` now keeps a chain within one cluster's plain backups, or within its encrypted ones.
`NamedDeletion` asks it, and refuses.

**Tests.** `PlainAndEncryptedTest.thePlainFullStaysWhileAPlainIncrementalNeedsIt`.

**Cost.** None known.
