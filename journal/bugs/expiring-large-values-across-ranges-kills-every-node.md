# Expiring large values across ranges killed every node

**Found by** writing a test for a known issue, which spoke only of refusals. No release had it.

**How it showed.** On three nodes with 1 GiB of heap, 32 connections each sent one transaction with two `EXPIRE`s of 4 MiB values. All three nodes died,
in both of two runs. Their logs showed that they had run out of heap. After a restart two died again.

**Cause.** A prepare was charged to the budget for transactions only once it had been applied, so all that came at once passed. A few bytes of `EXPIRE` or `APPEND`
hold the whole value, so the budget for requests did not bound them either. One range could hold 128 MiB, and each save of its state copies that several times.

**Fix.** The leader looks up the values that a prepare will hold, and charges them before it logs the prepare. The same load then killed no node in six runs,
over 2 ranges or 66. Of 32 transactions, 18 to 31 committed, and the rest got `OVERLOADED`.

| Other option, not built | Why not |
|---|---|
| Each range refuses prepares beyond a fixed size as it applies them | It does not bound a node with many ranges |
| Charge 4 MiB for each such step, and look nothing up | Five `EXPIRE`s of small values would fill the budget |

**A false comfort.** Half of that load passed in the simulator, whose nodes have no heaps of their own.

**Test.** `TransactionTest.preparesThatComeAtOnceHoldNoMoreThanTheBudget`.

**Cost.** Such a prepare reads its keys before it is replicated. Leaders do not know of each other's prepares, so a node can hold a budget's worth for each.

**Left open, and [fixed later](large-transaction-is-told-to-retry-for-ever.md).** A transaction that alone exceeded the budget was told to retry, and never committed.
