# Contended `MSET`s get `OVERLOADED`, and so do other writes

**Open.** **Found by** a tester of the clients, on real processes of 0.7.0.

**How it showed.** 900 connections each sent one `MSET` at a time, of two of six keys. 7,672 of 11,167 were refused. On keys of
their own, none was. A tester of an operator's work added six connections that wrote other ranges: 134 of their 1,708 writes were
refused.

**Cause,** from reading the code. `NodeWindow` counts requests that wait for held keys as the node's backlog, and
`Dispatcher.shed` refuses those behind them. A gateway's connections share the window. No fix has been made.

**Test.** `ContendedTransactionsTest.manyConnectionsThatEachSendOneTransactionAtATimeAreNotRefused` is expected to fail. It does
not show the refusals of other keys' writes.
