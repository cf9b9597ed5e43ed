# `status` hid why the metadata group had no leader

**Found by** the simulator: `bank` seed 3048, at 4db0956d.

**How it showed.** The group elected a leader, which committed nothing for 100 s. Two such seeds both recovered at 127.7 s, which looked like a timer.

**Cause.** One of three disks was lost, another node was behind the start of the leader's log, and then all lost power. That left the leader with
[no confirmed state to copy](uncompared-leader-is-copied.md), which needs an operator's word. Six other ranges of the seed were in the same state.

- The warning that asks for that word reached `status` only through the metadata leader. So an operator was told to start nodes that were running.
- The simulated operator sees into the nodes, but sent its word to a random one every 15 s. Five times in a row that was the node with the empty disk, which could not join without a leader.
  The look at 127.4 s is simply the first that comes after a job's time limit, so no other was ever seen in a failed seed.

**Fix.** While there is no leader, `status` asks the voters for their warnings, and adds them to its error. The simulated operator calls the node that it names.

**Left.** The group still waits for the word. Copying its unconfirmed state would give up the check that keeps one machine's error from spreading.

**Test.** `RunningHashTest.statusSaysSoIfThatLeavesTheMetadataGroupWithoutALeader`.
