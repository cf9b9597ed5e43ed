# `run` never returned after `close`

**Found by** a tester of the clients, on real processes.

**How it showed.** Of 16 contending calls, several still waited 45 s after the client had closed.

**Cause.** The pause between two runs was a timer, and a closed loop drops its timers.

**Fix.** That pause and a feed's wait share one guard, which fails them when the client closes. `SnapshotClock` fails its own. Having the loop fail its timers would not do, since a client may run on a loop that outlives it.

**Test.** `InteractiveTransactionTest.closingTheClientEndsTheRunsThatPauseAfterAConflict`.

**Cost.** None.
