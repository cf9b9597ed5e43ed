# `PEXPIREAT ... LT` takes an equal deadline for an earlier one

**Open.** **Found by** a tester of cluster time, on real processes of 0.7.0.

**How it showed.** After `SET k v PX 100000`, `PEXPIREAT k T LT` with the key's own `PEXPIRETIME` answered 1, in 20 tries of 20.
Valkey answers 0.

**Cause,** from reading the code. `Lifetime.deadlineFrom` keeps the timestamp's part of a millisecond. `PEXPIRETIME` hides that
part, and `Deadlines.compare` counts it. No fix has been made.

**Test.** `RedisMeaningTest.aKeysOwnDeadlineIsNotAnEarlierOne` is expected to fail.
