# A leader waits for a voter that it has removed

**Found by** `cluster` seed 681, in a run of 1,000 for [remnants](../remnants.md), which played no part in it.

**How it showed.** A range served nothing until `range trust --uncompared`, with all nodes up. Of its four voters one had been replaced, one needed a copy, and the
removal of a third was logged but not committed.

**Cause.** A leader whose state is unconfirmed sends no copy while some voter might still confirm it. It counted the removed voter, which was behind and would never be sent
another entry. The removal could not be committed without that copy.

**Fix.** The leader asks such a voter how far it has applied, and takes an answer that is behind its own for an abstention. No message changes, and 0.7.1 answers alike.

**A first fix lost.** It never counted a removed voter. But one that has applied as much as the leader can still confirm or contradict it, also after being down.

**Test.** `ComparisonsTest.aLeaderDoesNotWaitForAVoterThatItsLogHasRemoved`.

**Cost.** None on any request's path.
