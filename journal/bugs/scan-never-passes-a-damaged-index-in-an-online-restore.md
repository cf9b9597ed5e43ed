# A scan never passes a damaged index in an online restore

**Found by** the tester of online restores.

**How it shows.** A bit flips in a file's index, and an older chain has the same state. Gets of those keys are answered. A scan gives one row, and then empty pages whose resume key grows by zero bytes, or `UNAVAILABLE`. That lasts until the job reaches those keys.

**Likely cause.** Without the index, `PieceLoader.pieceAround` loads a piece of one key. The scan then asks for the next possible key, which is one byte longer.

**Open.** Find the piece's bounds in the chain that goes round the damage.

**Test.** `OnlineDamageTest.aScanGoesRoundADamagedIndexAsAGetDoes`, which is expected to fail.
