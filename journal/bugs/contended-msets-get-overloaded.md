# Contended `MSET`s get `OVERLOADED`, and so do other writes

**Found by** a tester of the clients, on real processes of 0.7.0.

**How it showed.** 900 connections each sent one `MSET` at a time, of two of six keys. 7,672 of 11,167 were refused. On keys of
their own, none was. A tester of an operator's work added six connections that wrote other ranges: 134 of their 1,708 writes were
refused.

**Cause,** from reading the code. `NodeWindow` counts requests that wait for held keys as the node's backlog, and
`Dispatcher.shed` refuses those behind them. A gateway's connections share the window.

**Fix.** Transactions [take turns at their sender](../waiting-for-keys.md) (`KeyLines`), and a window does not count that wait.

**A fix that was not enough.** With the lines alone, 22 of some 2,900 `MSET`s were still refused, in both of two runs. The likely
reason is a gateway that takes two ranges for one. A slow write of several groups now has its route looked up, and one that is in
line is refused only if the node itself refuses work.

**In a mixed cluster** only new nodes have lines. No message changes.

**Tests.** `ContendedTransactionsTest.manyCallersThatEachSendOneTransactionAtATimeGetNoErrorAndDelayNoOtherKey`, and the
simulator's `contention`.
