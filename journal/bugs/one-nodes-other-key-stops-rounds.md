# One node with another key stopped continuous backup

**Found by** the fourth tester of the fixes to backups. 0.5.0 has it too.

**How it showed.** One follower of three restarted with another key in its key file. After five minutes every round failed, until the key was mended. No gap was left.

**Cause.** Another key fails the whole round. Only the troubles that a round survives were remembered against a node, so the next round chose the same one.

**Fix.** A node that fails a round is avoided for five minutes, like one that holds a round up.

**Test.** `OneNodesTroubleTest.roundsGoOnWhileANodeHasAnotherKey`.

**Cost.** One round in five minutes still fails for each such node, and `status` names the node only until the next round. A scheduled job still [waits at its start](one-unmounted-node-stops-scheduled-backups.md), and names it.
