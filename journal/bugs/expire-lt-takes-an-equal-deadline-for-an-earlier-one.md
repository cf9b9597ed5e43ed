# `PEXPIREAT ... LT` takes an equal deadline for an earlier one

**Found by** a tester of cluster time, on real processes of 0.7.0.

**How it showed.** After `SET k v PX 100000`, `PEXPIREAT k T LT` with the key's own `PEXPIRETIME` answered 1, in 20 tries of 20.
Valkey answers 0.

**Cause,** from reading the code. `Lifetime.deadlineFrom` keeps the timestamp's part of a millisecond. `PEXPIRETIME` hides that
part, and `Deadlines.compare` counts it.

**Fix.** With `LT`, the gateway gives a fixed deadline as the last nanosecond of its millisecond. That is earlier than the present deadline
just when Redis would say so. Comparing milliseconds in the ranges would have changed how entries are applied, and Java's exact deadlines too.

**Cost.** Such a key lives up to a millisecond longer, as it does in Redis. In a mixed cluster, old gateways answer as before.

**Test.** `RedisMeaningTest.aKeysOwnDeadlineIsNotAnEarlierOne`.
