# A corrected `--dir` left the metadata group without a leader

**Found by** the third tester of operations, once, during an upgrade from 0.5.0. That run's logs were lost.

**How it showed.** Two of three nodes in turn started on a mistyped, empty directory, and were soon restarted on the right one. Afterwards the metadata group had no leader.

**Cause,** from the simulator and by reading. The empty directory joins as node 4, and node 3 counts as replaced. If node 4 stops after it has caught up,
but before it logs its promotion, the group has four voters and needs three. Peers do not dial a replaced node, and only a leader can make node 3 active again.
That moment lasts 7 to 17 ms in the simulator. It was not hit again in 68 tries on real processes, so the tester's case may have had another cause.

**Fix.** A node without a metadata leader dials a replaced member again while that member's own disk answers at its address. The group then has a majority, and its leader
takes the member back. The rules for old disks apply to it as to any returning node.

**Tests.** `MistypedDirectoryTest`.
