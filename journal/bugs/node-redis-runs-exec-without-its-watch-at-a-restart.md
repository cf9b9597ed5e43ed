# A graceful restart made node-redis run `EXEC` without its `WATCH`

**Found by** a tester of clients, on real processes.

**How it showed.** Clients of node-redis 6.4.0, with its defaults and behind a load balancer, added 1 to counters under `WATCH`. Their node got SIGTERM.
Two `EXEC`s that had read the same value both committed. The manual said that this library needs no setting.

**Cause.** A stopping node closed each connection between any two commands. If `exec()` is called just before the library sees a close, its
commands stay in the offline queue. They go out on the next connection, which has no watch. A close inside `MULTI` is the same mistake:
a library that sends the remaining commands on a new connection runs them outside the transaction.

**Fix.** A stopping node serves a connection that has sent `WATCH` or `MULTI` until its `EXEC`, `DISCARD` or `UNWATCH`, for up to 5 s, and starts nothing after that.
The 3 s for replies come afterwards, so a last `EXEC` is answered too. Other connections close at once, as before.

**A mixed cluster.** Each node closes its own connections. A node of 0.7.0 still has the bug at the stop that upgrades it.

**Tests.** `ClosingTest.aNodeThatStopsLetsATransactionEndAndStartsNothingAfterIt`, and two beside it for the bound. The tester's script had failed at its first or second restart, and now passed its one run of six.

**Cost.** A stop takes up to 5 s longer if a client sits on a watch.

## What stayed open in 0.7.1

A kill, a cut, or a transaction that outlasts the 5 s still breaks the connection. The next node then gets a greeting, `MULTI`, `SET` and `EXEC`.
A new program that watches nothing sends the same bytes, so we concluded that no server could fix it. Since 0.8.0 [both are refused](../cut-transactions.md) after a cut.

| Option | Why it lost |
|---|---|
| Wait without a limit | One forgotten watch in a pool would hold the stop until the service manager kills the node |
| Send a reset in place of a close | By the library's code, commands that are not yet written outlast an error too |
| Refuse `MULTI` as a connection's first command | Right programs send that |
