# An online restore does not go round a damaged manifest

**Found by** the tester of online restores.

**How it shows.** A bit flips in the manifest of the chain's full, and the nodes restart. No further key is loaded, by the job or on demand, though an older full and an incremental give the same state.

**Likely cause.** The job is tied to the ids of its first chain, which `Loader` and `PieceLoader` open again. `SoundFeed` goes round only the failures that come after the opening.

**Open.** If opening fails for good, choose any sound chain to the job's cluster and time. `RestoreSource.divide` and `RestoreHolds` read the same ids.

**Test.** `OnlineDamageTest.itGoesRoundADamagedManifestIfAnotherChainHasTheSameState`, which is expected to fail.
