# An old `user set` gave withdrawn rights back

**Found by** a tester of named users, on real processes.

**How it showed.** A node was paused just as `user set --write cards/` reached it. The command succeeded through another node, and a second one took the
prefix away. When the node resumed, the user had it again, on every node.

**Cause.** Nothing told a late copy of a call from a new one. A node also sent every unanswered call again to each new leader.

**Fix.** Each attempt needs [a permit](../operators-calls.md) of the metadata leader. It ends after 10 s, with the term, or with the next command on the same user.

**Mixed cluster.** Until every node is upgraded there are no permits. The command is then not sent again, and says that a node that hangs may still carry it out.

**Test.** `LateCommandsTest.aUsersOldRightsDoNotComeBack`, and the simulator's `commands` scenario.

**Cost.** A round trip and two commits for each command. [The design](../operators-calls.md) has the options that were rejected.
