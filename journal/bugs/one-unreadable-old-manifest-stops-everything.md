# One old manifest that could not be read stopped listings, restores and incrementals

**Found by** the tester of backups (S3 answers 500), and the tester of other projects' bugs (`EIO`).

**Cause.** Only wrong bytes counted as damage. Any other failure to read one manifest counted as an outage of the collection.

**Fix.** After a failed read, the manifests are read again. One that still fails twice, and was started before a full that can
be read, is named as damaged and left out. It may be sound, so a restore that finds no chain without it waits.

At first nothing was deleted or verified meanwhile. Now `verify` names it and checks the rest. Pruning and folding go on and leave
it alone: what they delete, a backup that was read back replaces for every chain, known or not. `backup delete` takes it once
every backup that stays has a chain without it, no restore may be reading it, and the next full has been read back.

**Cost.** While there is such a manifest, each look at the collection tries it three times. Nobody can tell what it needs, so
`backup delete` removes other backups only with it or after it, and plain backups are not pruned in favour of encrypted ones.

**Test.** `UnreadableManifestTest`.
