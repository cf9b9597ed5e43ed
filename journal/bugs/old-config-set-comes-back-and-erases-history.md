# An old `config set` came back and erased history

**Found by** a tester of operators' commands, on real processes.

**How it showed.** A node was paused for 6 s just as `config set history.retention 10s` reached it. The command succeeded through another node, and so did
one that set `4h`. When the node resumed, the retention was 10 s again, and the history was collected.

**Cause.** Nothing told a late copy of a call from a new one.

**Fix.** Each attempt needs [a permit](../operators-calls.md) of the metadata leader. It ends after 10 s, with the term, or with the next command on the same setting.

**Mixed cluster.** Until every node is upgraded there are no permits. The command is then not sent again, and says that a node that hangs may still carry it out.

**Test.** `LateCommandsTest.anOldSettingDoesNotComeBack`, and the simulator's `commands` scenario.

**Cost.** A round trip and two commits for each command. [The design](../operators-calls.md) has the options that were rejected.
