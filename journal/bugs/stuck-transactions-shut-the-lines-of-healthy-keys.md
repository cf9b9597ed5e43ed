# Stuck transactions shut the lines of healthy keys

**Found by** a tester of [the lines for keys](../waiting-for-keys.md), on real processes. No release had it.

**How it showed.** One range had lost its majority. Six connections wrote two healthy keys, and one that a transaction anchored
there had closed. An `MSET` of the two healthy keys alone took 18 s each time, against 0.2 s on 0.7.0. Behind 40 writes of the dead
range itself it took 20 s, against 4 s.

**Cause.** A transaction has its turn at all its keys, though it waits for only one. Those that could not end went two at a time.
Each pair took 4 s at a gateway, and its whole timeout at a coordinator if the key was closed.

**Fix.** After 4 s, or once a range does not answer, a transaction is stuck and its turn no longer counts. While it lasts, its keys'
lines give 64 turns in place of two. Merely ending its turn would let the next two take another 4 s.

**Cost.** The first writes behind such transactions still wait: 4 s and 8 s in those two cases. By the code, hundreds of them wait longer.

**In a mixed cluster** each sender keeps its own lines. No entry or message changes.

**Test.** `ContendedTransactionsTest.transactionsThatCannotEndDoNotShutTheLinesOfTheirOtherKeys`.
