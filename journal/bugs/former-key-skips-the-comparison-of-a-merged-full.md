# A former key skipped the comparison of a merged full

**Found by** reading, and then shown by a test. The test plants a wrong merge; no real one is known.

**How it showed.** After a change of key, `backup delete` with the former key deleted the inputs of a merged full that differed from them.

**Cause.** A newer incremental, under the new key, was on the way to the full's moment. Its refusal counted as damage, and damaged inputs are not compared.

**Fix.** A refused key has a type of its own. The comparison fails with it, and the command asks for the key.

**A mixed cluster.** Nothing that is stored or sent changes.

**Test.** `MergeTest.inputsThatNeedALaterKeyAreNotTakenForDamaged`.

**Cost.** None.
