# A damaged identity file stopped a standby from applying sound backups

**Found by** the tester of the fixes to backups and replicas, before 0.6.0 was released. The check for a take-over had brought
it in.

**How it showed.** With one bit flipped in the collection's identity, a standby applied nothing more, and `job promote
--at-once` opened it without the last backup.

**Cause.** Each look for a newer backup read the owner, and failed with it.

**Fix.** An owner that cannot be read is a doubt, which holds back only the opening.

**Tests.** `StalePromotionTest.aDamagedIdentityHoldsBackOnlyTheOpening`.

**Cost.** None that is known.
