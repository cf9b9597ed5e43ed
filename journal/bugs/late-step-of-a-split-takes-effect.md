# A late step of a split took effect

**Found by** a tester who read the code. A simulated cluster confirmed it.

**How it showed.** The metadata leader sent a range the step of a `range split`, and froze. The network held the step for 15 s, and the range then split.
So a step could undo what an operator had asked for since. No data is harmed, since the range checks each step.

**Cause.** The command carried [a permit](../operators-calls.md), but its steps did not.

**Fix.** `ChangeRange` is a directive that the range's leader decides, and a metadata leader sends one only while it holds its lease.

**A mixed cluster.** Like other directives, it has a permit only once every node is upgraded.

**Cost.** A round trip for every step. That was not timed.

**Test.** `LateCommandsTest.theStepThatAFormerLeaderSentToARangeDoesNothingIfItComesLate`.
