# A transaction whose anchor was down stopped the feeds of other keys

**Found by** a test of whole nodes in the simulator.

**How it showed.** A transaction had prepared one key when its anchor's range lost its majority. A feed of another key in the first range gave nothing more.

**Cause.** A feed waited for its replica's seal, which is the lowest floor of all the range's holds.

**Fix.** It waits only for the holds in the span that it reads, as a scan does. A feed whose span has the held key still waits, since that transaction may have committed.

**In a mixed cluster** replicas on 0.7.0 wait as before. No entry or message changes.

**Test.** `ContendedTransactionsTest.aTransactionWhoseAnchorIsDownStopsOnlyTheFeedsOfItsOwnKeys`.

**Cost.** While a range has an old hold, each look at it goes through its held keys.
