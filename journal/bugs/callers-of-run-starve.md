# Callers of `run` starved

**Partly open.** **Found by** a test of 0.7.0 with 128 callers on a span of four ranges. About half got `UNAVAILABLE`.

**Cause.** A caller that had lost paused for longer each time, while a winner began anew at once. Nothing gave the loser a turn.

**Fix.** Callers of one client take turns in `RunLine`, by what their last runs read and wrote. Only an upgraded client has it, and nodes need no change.

**Test.** `InteractiveTransactionTest.aCallerThatHasLostGetsATurnBeforeFasterOnesOfItsOwnClient`.

**Cost.** A commit can wait for each earlier loser whose reads it would change.

**Left.** Callers of different clients do not take turns, and the next test there is expected to fail. A node would have to keep others from
committing while a caller's code runs, and the manual promises that no key is held then.
