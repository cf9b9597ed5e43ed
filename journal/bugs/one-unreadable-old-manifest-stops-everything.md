# One old manifest that could not be read stopped listings, restores and incrementals

**Found by** the tester of backups (S3 answers 500), and the tester of other projects' bugs (`EIO`).

**Cause.** Only wrong bytes counted as damage. Any other failure to read one manifest counted as an outage of the collection.

**Fix.** After a failed read, the manifests are read again. One that still fails twice, and was started before a full that can
be read, is named as damaged and left out. It may be sound, so a restore that finds no chain without it waits.

**Cost.** While there is such a manifest, each look at the collection tries it three times.

**Left.** Nothing is deleted meanwhile, by pruning, folding or `backup delete`, since nobody can tell what needs that backup.
Moving the manifest out of the collection ends that.

**Test.** `UnreadableManifestTest`.
