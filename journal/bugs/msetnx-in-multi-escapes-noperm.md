# An MSETNX inside MULTI escaped NOPERM

**Found by** a tester of clients, on real processes.

**How it showed.** A user could write `w/` and only read `r/`, and `w/a` had a value. `MULTI; INCR w/n; MSETNX w/a 1 r/a 1; EXEC` applied the `INCR`, and got no `NOPERM`. No forbidden key was written.

**Cause.** `SetsIfAbsent` replaces the steps of an `MSETNX` that will set nothing, and the rights were checked only after that.

**Fix.** The transaction is checked as it was sent, before each plan. `CountingSteps` drops steps too, but only reads of keys that the write still names.

**A mixed cluster.** A gateway decides this alone. No message or entry has changed.

**Test.** `SequencerTest.aForbiddenMsetnxStopsItsTransactionEvenIfItWouldSetNothing`. **Cost.** One more check in memory for a named user's transaction with an `MSETNX`.
