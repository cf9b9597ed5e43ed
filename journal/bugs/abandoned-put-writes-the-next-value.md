# An abandoned put wrote the caller's next value

**Found by** the tester of clients, in 0.5.0.

**How it showed.** During a failover a put was interrupted, or ended by `orTimeout`. The caller filled the same array for
another key, and the first key got that value.

**Cause.** Each attempt encoded the caller's arrays again, and the write went on after its future had ended.

**Fix.** `WriteCopy` copies a write as it is submitted. A write whose future has ended is dropped if no attempt is
unaccounted for. Otherwise it goes on, because later writes of its key must not overtake it. Clients inside a node skip
the copy: they never reuse arrays, and the budgets have no room for it. A blocking write from a callback, which threw
after it had been submitted, now throws before.

**Tests.** `EndedWriteTest`, `StillframeClientTest`.

**Cost.** One copy of each write's keys and values in the application.
