# A merge makes `backup verify` reject a sound backup of 0.7.0

**Found by** a tester of the operator's tools, in a rolling upgrade to 1e6324aa.

**How it showed.** 0.7.0 recorded a fingerprint while keys expired during a rollback. A full was then merged at an earlier moment of that rollback,
and `backup verify` said that the later backup lacked a key.

**Cause.** Such a fingerprint [counts the expired keys](backup-during-a-rollback-shows-expired-keys.md). `Prover` looked for them in the backup's own chain,
which now began with a full that leaves them out.

**Fix.** It also tries the chain from the last full that was taken outside any restore.

**Left.** Once that chain has been pruned, nothing has those keys, and such a fingerprint cannot be told from a true mismatch.

**Test.** `ExpiringKeysTest.anEarlierReleasesFingerprintStillVerifiesBesideAFullThatLeavesTheExpiredKeysOut`.
