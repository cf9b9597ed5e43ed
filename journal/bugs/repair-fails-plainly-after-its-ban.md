# A repair reported a plain failure after it had shut nodes out

**Found by** a tester of operators' commands, on real processes.

**How it showed.** A third node died while `range repair` read its collection. The command said only that this node does not answer, which by the manual
means that it did nothing. Yet the two nodes that it named exited as removed when they came back.

**Cause.** The first step bans the lost nodes on each survivor, and fails with `UNAVAILABLE` if one is silent. [A decider's refusal](../operators-calls.md) counts as "not done".

**Fix.** Once its dry run has passed, the command reports every failure as one that may or may not have taken effect.

**Rejected.** `UNKNOWN` from the node. That ends the command's retries, by which a repair rides out an election or a restart.

**Mixed cluster.** The fix is in the command line, so it holds with any node.

**Test.** `RemoteTest.aRepairIsInDoubtIfItFailsAfterItsPlan`.

**Cost.** A first step that did nothing is doubted too.
