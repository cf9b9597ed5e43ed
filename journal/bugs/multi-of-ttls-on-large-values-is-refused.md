# A `MULTI` of `TTL`s on large values is refused

**Found by** a tester of the clients, on real processes of 0.7.0.

**How it showed.** `TTL`s of 20 values of 1 MiB got "the reply would exceed 16 MiB", for a reply of under 200 bytes. With a `SET`
added, the transaction worked.

**Cause,** from reading the code. The gateway's `Transaction.readWithTime` gets the whole values. `CountingSteps.read` falls back
on `Outlines` only for `EXISTS`.

**Fix.** In a transaction that only reads, inspections are read in pieces as those of `EXISTS` are. Each piece keeps its values' lengths and deadlines.

**Test.** `RedisMeaningTest.aTransactionOfTtlsIsNotLimitedByTheSizeOfTheValues`.
