# Each job read the manifests of rounds that had piled up

**Found by** reading, and then shown by a test.

**How it showed.** Where rounds could not be deleted, an incremental on a chain of two read 102 manifests.

**Cause.** Every view of a collection checked the newest 256, whether or not any chain used them.

**Fix.** It leaves out the rounds that wider backups replace. If one of those is damaged, its rounds are checked after all.

**A mixed cluster.** Nothing that is stored or sent changes.

**Tests.** `OldManifestTest.anIncrementalDoesNotReadTheManifestsOfRoundsThatHavePiledUp`, and the one after it.

**Cost.** `backup list` no longer names such a round at once if its manifest is damaged. `backup verify` does.
