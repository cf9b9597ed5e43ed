# `node drain` counted dead nodes as left, and hung

**Found by** the tester of membership, disks and clocks, in 0.5.0.

**How it showed.** With one of four nodes dead, a drain was accepted and never ended.

**Cause.** The check counted members, alive or not.

**Fix.** A drain is refused if one of the node's ranges has no fit node to go to. It is also refused if fewer nodes than the factor
would be left, not counting those [marked as dead](half-dead-roster-sets-time-back.md). Without that, a node that had just been added
to replace a dead one could be drained while it held nothing.

The tester of the operator's tools then did that before the mark was made. So for a node that holds nothing, only live nodes count.
If nodes die or are removed after a drain was accepted, `status` names the drain that keeps ranges short.

**Tests.** `FitnessTest.aDrainDoesNotCountOnADeadNode`, `norIsTheOnlyOneThatCanReplaceADeadNode`,
`norIsItBeforeThatNodeIsTakenForDead`, `statusNamesADrainThatKeepsRangesShort`,
`aDrainEndsBesideAMemberThatIsDown`.

**Cost.** None that is known.

**Wrong turns.** The first fix wanted as many fit nodes as the factor. That refused drains which could end, since a
member that is down keeps its place.
