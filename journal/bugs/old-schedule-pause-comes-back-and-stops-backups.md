# An old `schedule pause` came back and stopped the backups

**Found by** a tester of operators' commands, on real processes.

**How it showed.** A node was paused just as `schedule pause` reached it. The command succeeded through another node, and so did `schedule resume`.
When the node resumed, the schedule was paused again. A drain came back after its `--undo` likewise.

**Cause.** Nothing told a late copy of a call from a new one.

**Fix.** Each attempt needs [a permit](../operators-calls.md) of the metadata leader. It ends after 10 s, with the term, or with the next command on the same node, or on any schedule.

**Mixed cluster.** Until every node is upgraded there are no permits. The command is then not sent again, and says that a node that hangs may still carry it out.

**Test.** `LateCommandsTest.aResumedScheduleIsNotPausedAgain`, and the simulator's `commands` scenario.

**Cost.** A round trip and two commits for each command. [The design](../operators-calls.md) has the options that were rejected.
