# A guarded debit overtook its client's earlier write

**Found by** a tester of the clients, on real processes, with no fault.

**How it showed.** One Java thread sent a credit across groups and then, without waiting, a debit with `AtLeast`. The debit was turned down in 99 of 100 rounds.

**Cause.** `TransactionOrder.usesOf` counted a lower bound as an increment. Ranges may share a key between such writes, since any order is right for strangers. One client has promised an order.

**Fix.** Any condition orders its key. Only an upgraded client has the fix; Redis connections were never affected.

**Test.** `FarTransactionTest.aGuardSeesItsClientsEarlierCreditAndNotItsLaterDebit`.

**Cost.** One client's transfers across groups took turns on an account that one of them guards. They now [share their rounds](../hot-accounts.md) where that account is their anchor.
