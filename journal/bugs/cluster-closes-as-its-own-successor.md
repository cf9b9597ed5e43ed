# A cluster closed as its own successor

**Found by** the tester of what crosses between clusters, in 0.8.0.

**How it showed.** All keys were restored in place, and `declare-successor` succeeded. The only cluster then closed.

**Cause.** Every restore of all keys made its backups' cluster the source, and nobody compared the ids.

**Fix.** Such a restore keeps the earlier source. The declaration is refused, and a cluster ignores its own claim.

**Tests.** `ClaimsTest.aClusterThatHasRestoredItsOwnBackupsIsNotItsOwnSuccessor`.
