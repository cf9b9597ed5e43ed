# An interrupted command began late

**Found by** a tester of operators' commands, on real processes.

**How it showed.** Three `schedule create` waited for a bucket that hung. A `schedule drop` waited behind them, and was interrupted. The schedule was
still listed 15 s later, when by the manual the drop could no longer begin. It was gone after 26 s.

**Cause.** The `Decider` checked [the permit](../operators-calls.md) when the call came, and not when its turn did.

**Fix.** It checks again just before the work. A sender that still waits takes a new permit, as for any late attempt.

**Mixed cluster.** The leader gives no permits there, so nothing changes.

**Test.** `DeciderTest.aCommandWhoseTurnComesTooLateRunsOnlyIfItsSenderAsksAgain`.

**Cost.** A command that has waited for over 10 s loses its place in the queue, and its audit log shows a failed attempt.
