# A reboot beside a dead node waits for an operator

**Open.** Found on real processes.

**How it shows.** One node of three is dead, and another reboots. Or all lose power, and one stays off. That node's ranges wait, though only a minority is gone.

**Why no fix is safe.** Take a second run. Nodes 1 and 2 commit a write while node 3 is cut off or down. Then node 1 is cut off, and node 2 boots from an earlier copy of its disk.
Nodes 2 and 3 have the same disks and get the same messages as in the first run. If they elect a leader in one, they do in the other. There they lose an acknowledged
write, though only one disk of three went back. So they must wait in both. Larger clusters have [witnesses](../reboots.md#a-peer-that-was-shut-out), but those must have kept running.

**What ends it.** Starting the node, or `node lost`. `status` names both.

**Test.** `WriteOrderTest.aRebootBesideADeadNodeOfThreeNeedsNoOperator` follows that advice. Its write before that is expected to fail.
