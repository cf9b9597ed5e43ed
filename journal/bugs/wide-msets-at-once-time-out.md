# Wide `MSET`s at once time out

**Found by** a tester of the clients, on real processes of 0.7.0.

**How it showed.** Four connections each sent one `MSET` of the same keys in 4,000 ranges. One to four failed after 18 s. One
alone takes about a second. With 2,000 ranges all passed, in 10 s.

**Cause,** from reading the code. After one conflict, `Transaction.onConflict` sets `inKeyOrder` for good. `Try.prepare` then
sends one prepare at a time.

**Fix.** A try in key order [gathers speed](../waiting-for-keys.md#wide-transactions) (`Stride`). In one run of four rounds, the
slowest `MSET` took 4.3 s.

**In a mixed cluster** an old coordinator is as slow as it was. No message changes.

**Test.** `ContendedTransactionsTest.wideTransactionsOnTheSameKeysAllCommit`. It has 300 ranges behind slow links.

**Cost.** A transaction of over eight ranges can lose a few more tries to a busy key before it waits its turn there.
