# `run` never commits a write at the edge of its scan

**Found by** a tester of the clients, on real processes of 0.7.0.

**How it showed.** A lone `run` scanned, wrote the key at which the scanned part starts, and had its anchor in another range.
After 18 s it got "another transaction held some of its keys".

**Cause,** from reading the code. `Holds.isAnyHeldBy` takes the try's own hold on a span for a hold on the span's first key. So
`TransactionApplier.prepare` answers `PREPARED_TWICE` to every try.

**Fix.** A prepare that is marked `passesOwnSpans` ignores its own try's spans. Unmarked entries keep their meaning.

**In a mixed cluster** no entry is marked, so the bug stays until every node runs 0.7.1.

**Test.** `ContendedTransactionsTest.aTransactionMayWriteTheFirstKeyOfItsOwnScan`. **Cost.** A flag in each prepare's entry.

## During an upgrade

A tester of clients saw this error during a rolling upgrade, once 40 s after the last old node had stopped. The upgrade ends only when that node is back, which took
18 and 23 s in two runs, and a call that fails has tried for 20 s. Each row is one run of that load, with three restarts.

| Cluster | Load | Calls with this error |
|---|---|---|
| All 0.7.0 | Uses the first keys of its scans | 6 |
| Being upgraded | The same | 4, and none in the 55 s after the upgrade had ended |
| Being upgraded | Avoids those keys | 0 |

`UpgradeGateTest.aWriteAtTheEdgeOfItsOwnScanCommitsOnceTheUpgradeEnds` shows the refusal, and that a write which waits across the end of the upgrade commits.
In all three runs a few calls timed out with "these keys cannot be served" while 0.7.0 nodes were being restarted. Those were not traced.
