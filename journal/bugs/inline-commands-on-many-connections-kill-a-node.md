# Inline commands on many connections killed a node

**Found by** the tester of stress, in 0.5.0.

**How it showed.** 8,000 connections, each in the middle of a 60 KB inline command, ran a node of 512 MiB out of heap.

**Cause.** The parser asked no budget for an inline command.

**Fix.** It asks as for any other. A line without room is skipped, and answered with `OVERLOADED`.

**Tests.** `HeldCommandsTest.inlineCommandsAreRefusedOnceTheBudgetIsFull`.

**Cost.** One look at the budget for each inline command.
