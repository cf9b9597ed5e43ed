# `status` was silent about a changed key

**Found** among the known issues of 0.8.0.

**How it showed.** One admin ran `backup change-key`. The schedule went on with the new key, and the others had a key that opened no later backup. Only the audit log said so.

**Cause.** The key's id was kept only in the metadata leader's memory, and never compared.

**Fix.** `SeenKeys` keeps it in a row for each schedule. When a survey reads another from the collection, `status` names both ids for 25 hours. Going by the collection, and not by the
command, also covers a change whose answer was lost. That begins once the upgrade is final.

**Test.** `KeyChangeTest.statusNamesAChangeOfKeyAlsoUnderTheNextLeader`.

**Cost.** A planned change of key gives that warning too. A collection without a schedule gets none, since `status` knows nothing of it.

**Left.** Neither of these has a fix short of a new feature.

- A leaked key opens the older backups. Whoever has it may have their bytes already, and nothing can take those back. Encrypting the stored ones again would be a new job that rewrites the whole collection.
- Whoever can write a collection can remove a pin. The same right deletes the pinned backup's files, so a signed pin would protect nothing. Only the store can refuse that, by Object Lock.
