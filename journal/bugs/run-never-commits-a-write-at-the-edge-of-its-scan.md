# `run` never commits a write at the edge of its scan

**Open.** **Found by** a tester of the clients, on real processes of 0.7.0.

**How it showed.** A lone `run` scanned, wrote the key at which the scanned part starts, and had its anchor in another range.
After 18 s it got "another transaction held some of its keys".

**Cause,** from reading the code. `Holds.isAnyHeldBy` takes the try's own hold on a span for a hold on the span's first key. So
`TransactionApplier.prepare` answers `PREPARED_TWICE` to every try. No fix has been made.

**Test.** `ContendedTransactionsTest.aTransactionMayWriteTheFirstKeyOfItsOwnScan` is expected to fail.
