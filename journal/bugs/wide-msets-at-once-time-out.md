# Wide `MSET`s at once time out

**Open.** **Found by** a tester of the clients, on real processes of 0.7.0.

**How it showed.** Four connections each sent one `MSET` of the same keys in 4,000 ranges. One to four failed after 18 s. One
alone takes about a second. With 2,000 ranges all passed, in 10 s.

**Cause,** from reading the code. After one conflict, `Transaction.onConflict` sets `inKeyOrder` for good. `Try.prepare` then
sends one prepare at a time. No fix has been made.

**Test.** `ContendedTransactionsTest.wideTransactionsOnTheSameKeysAllCommit` is expected to fail. It has 300 ranges behind slow
links.
