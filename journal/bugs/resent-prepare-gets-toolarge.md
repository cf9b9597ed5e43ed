# A prepare that was sent again got `TOOLARGE`

**Found by** a tester of the fixes to room, on real processes. A reader of the code had suspected it. It came with [the admission by cost](../cost-of-a-write.md), after 0.7.0.

**How it showed.** A transaction across two ranges gave four values of 4 MB new lifetimes, on heaps of 700 MiB. When a connection between the nodes was reset,
it was told that it would hold over 24 MiB.

**Cause.** The coordinator sends a prepare again if its connection breaks. `HoldRoom` added the copy to what the first one held.

**Fix.** A try that passes the limit with a part that it has sent or holds already gets `KEYS_HELD`. The coordinator then begins another, as it does when such a copy is applied.

**A mixed cluster.** No entry or message changes.

**Test.** `TransactionTest.aLargePrepareThatComesAgainIsNotTakenForMoreOfItsTransaction`.

**Cost.** A short list for each try with unanswered steps. We did not measure it.
