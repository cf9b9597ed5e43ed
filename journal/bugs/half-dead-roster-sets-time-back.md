# With half of the nodes dead, a power cut left cluster time behind

**Found by** the tester of the fixes to the core, before 0.6.0 was released. [An earlier
fix](two-wrong-clocks-of-five-move-cluster-time.md) had brought it in.

**How it showed.** Three machines of six had died and been repaired away, but not removed. After the other three were off for 30
s, cluster time lagged by that, and a read as of a time of day showed a later write. With three of four left, one slow clock among them did the same.

**Cause.** Only a majority of all nodes' wall clocks could set the time, and a silent node counted as a slow clock. Nothing told
a dead node from one that starts late.

**Fix.** The metadata leader marks a member's row as dead after `replication.dead-after`, and clears that at its next report. Every
node saves the rows. A start leaves out the silent nodes that were marked before it. If there is still no majority, and no silent
node is a member of any range of those that answer, time starts from the earliest of their clocks.

**Tests.** `WallClockTest.deadNodesThatHoldNothingDoNotHoldTimeBackAfterAPowerCut` and
`aDeadNodeThatHoldsNothingDoesNotSideWithOneSlowClock`. Three more keep two fast clocks of five from moving time.

**Wrong guesses.** Taking the earliest answer whenever a majority is missing, or counting only those that answer, would let two
wrong clocks of five set the time again. So would marks that are made during a slow start, or marks that count for a jump.

**Left.** A node that dies in the power cut itself has no mark. Two right clocks, a slow one and a silent node then look exactly
like two fast clocks, a right one and a late node. The earlier time is taken, since only that can be put right: remove the node, or
set the slow clock. Meanwhile [times of day are refused](../unsettled-time.md).

**Cost.** A start believes most of the living nodes, which can be a minority of all. So can those that hold every replica and start
first. Each death and return is one more commit of the metadata group, and one write of `peers.json` on each node.
