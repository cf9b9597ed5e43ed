# A `run` that kept losing stalled its client's other callers

**Fixed** before any release had it. **Found by** a tester of [the turns of `run`](callers-of-run-starve.md), on real processes.
Six reports scanned a span that another client kept changing. Payments into that span through the reports' client took 6 s on average, and up to 12 s.
On 0.7.0 they took 26 ms. One report was enough for stalls of over 2 s.

**Cause.** A caller kept its turn for 2 s however often it lost, and paused in it. Turns cannot help against a write that takes none.

**Fix.** A turn is for one run. A caller that loses it leaves the line, pauses, and joins at the end. The payments now take 225 ms. Only the client changes.

**Test.** `InteractiveTransactionTest.aCallerThatLosesInItsTurnLetsThoseBehindItCommit`.

**Cost.** A commit still waits for one run of each loser before it. A caller that loses to other clients waits for its own client's line again:
with 128 callers of one key on eight clients, the slowest took 8.7 s. It took 3.4 s and 4.4 s before, and 11.3 s on 0.7.0. Each figure is from one run.
