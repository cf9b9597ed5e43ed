# A standby opened although another cluster had taken its collection over

**Found by** the tester of restores.

**How it showed.** A successor served writes while its first full ran. `job promote` on the old standby opened at once, without them.

**Cause.** The standby looked only for another cluster's manifests, and never at the collection's owner.

**Fix.** Each look also reads the owner. A promotion waits, and `status` says why, until `--at-once`.

**Cost.** A listing and a small read for each look, which is once a second.

**Test.** `StalePromotionTest.aPromotionWaitsAfterATakeOverThatHasSavedNothingYet`.
