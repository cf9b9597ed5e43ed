# A dropped schedule came back and deleted backups

**Found by** a tester of operators' commands, on real processes.

**How it showed.** A node was paused just as a `schedule create` with too short a `--keep` reached it. The command succeeded through another node, and the
schedule was dropped. When the node resumed, the schedule was back, and deleted three fulls.

**Cause.** The call had a request id, but only the schedule itself remembered that, and a drop forgot it.

**Fix.** Each attempt needs [a permit](../operators-calls.md) of the metadata leader. It ends after 10 s, with the term, or with the next command on the same subject.
The call's receipt is a row of its own, and outlives the schedule.

**Mixed cluster.** Until every node is upgraded there are no permits. The command is then not sent again, and says that a node that hangs may still carry it out.

**Test.** `LateCommandsTest.aDroppedScheduleDoesNotComeBack`, and the simulator's `commands` scenario.

**Cost.** A round trip and two commits for each command. [The design](../operators-calls.md) has the options that were rejected.
