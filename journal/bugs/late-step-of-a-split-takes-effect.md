# A late step of a split took effect

**Found by** a tester who read the code. A simulated cluster confirmed it.

**How it showed.** The metadata leader sent a range the step of a `range split`, and froze. The network held the step for 15 s, and the range then split.
So a step could undo what an operator had asked for since. No data is harmed, since the range checks each step.

**Cause.** The command carried [a permit](../operators-calls.md), but its steps did not.

**Still open.** Making `ChangeRange` a directive that the range's leader decides passed the test. It adds a round trip to every step, and has yet to pass the simulator's seeds.

**Test.** `LateCommandsTest.theStepThatAFormerLeaderSentToARangeDoesNothingIfItComesLate`, marked as a known issue.
