# What the fixes of 0.8.1 have been checked with

This covers the fixes of losses, roles and retention. The bugs that are open are in the [known issues](../docs/known-issues.md).

## Done

- Three testers tried 0.8.0 and found 11 new bugs. Five more tried the fixes and found 21, about nine of them caused by the fixes. All testers are models.
- `retention` and `inheritance` passed 2,000 seeds each, and `refounding` 280. Fourteen other scenarios passed 780 seeds together, 6 to 63 of each on one commit.
- Real processes were upgraded from 0.8.0 and from 0.7.1, on builds from before most of the fixes. The simulator upgrades from both.

## Still to do

- Thousands of seeds of `time`, `outage`, `probation`, `switchover`, `repair`, `rejoin` and `free`. None has run since the last change to [a returning node's time](bugs/returning-node-cuts-lifetimes-short.md), but for those in the tests.
- A new tester for the fixes of what the five testers found, and the upgrades of real processes on the present build.
- All outside cases on one build. Each fixer ran only its own.
- A second reader for these changed tests: `SavedClusterTest`, `FirstComparisonTest`, `RecordsTest`, `OneNodesTroubleTest`, `SecureConsoleTest`, `SmallFilesTest` and `SealTest`, and for the checker [`Payers`](bugs/slow-answer-hides-the-clocks-from-a-switchover.md).
- Testers called these weaker than before: `CutTransactionTest` waits out the guard's minute, `Failback` and `TestCluster.completed` renew their client, and `CommitProofTest`.
- On other seeds than their own, `CostlyWritesTest` failed 1 of 24 and `HotAccountsTest` 1 of 5. Neither is traced.
- `status` once took 34 s without a metadata leader. It is not traced.
- The rows of the known issues that say "No test".
- The manual has 42,000 words, against a goal of 40,000.
