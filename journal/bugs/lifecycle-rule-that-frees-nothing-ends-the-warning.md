# A lifecycle rule that frees nothing ends the warning

**Found by** a tester of collections, on real processes of 0.7.0.

**How it showed.** A mock bucket's only rule kept each name's three newest old versions, and a data file only ever has one.
`status` had no warning.

**Cause,** from reading the code. `S3Lifecycle.expiresOldVersions` asks only whether the rule has an expiration for old versions.
Filters by size are ignored too.

**Fix.** A rule counts only if it keeps no old version and has no limit on size.

**Test.** `S3AnswersTest.aRuleThatSparesSomeOldVersionsLeavesTheWarning`.
