# A decision without parts was never forgotten

**Found by** reading, and then shown by a tester of the core, on real processes.

**How it showed.** After five merges under `MSET`s, every node held 11 KB for transactions for good, also through restarts.

**Cause.** A try that follows a merge may have all its keys in the anchor's range. `Resolution` forgot a decision when its last
part had been told, and this one has none.

**Fix.** `Resolution.begin` forgets it at once. Decisions that 0.7.0 left are adopted the same way.

**In a mixed cluster** they go once a new node leads their range. No entry changes.

**Test.** `TransactionTest.aDecisionIsForgottenThoughAMergeHasLeftItNoParts`.
