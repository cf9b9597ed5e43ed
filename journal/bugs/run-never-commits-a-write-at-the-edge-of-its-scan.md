# `run` never commits a write at the edge of its scan

**Found by** a tester of the clients, on real processes of 0.7.0.

**How it showed.** A lone `run` scanned, wrote the key at which the scanned part starts, and had its anchor in another range.
After 18 s it got "another transaction held some of its keys".

**Cause,** from reading the code. `Holds.isAnyHeldBy` takes the try's own hold on a span for a hold on the span's first key. So
`TransactionApplier.prepare` answers `PREPARED_TWICE` to every try.

**Fix.** A prepare that is marked `passesOwnSpans` ignores its own try's spans. Unmarked entries keep their meaning.

**In a mixed cluster** no entry is marked, so the bug stays until every node runs 0.7.1.

**Test.** `ContendedTransactionsTest.aTransactionMayWriteTheFirstKeyOfItsOwnScan`. **Cost.** A flag in each prepare's entry.
