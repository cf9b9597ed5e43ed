# What the fault test found

The black-box test is `faults/`. Its author did not write the server.

## A merge stopped a repair, and status hid it

**Seen.** Three nodes. One was wiped and rejoined, `status` said that no range was under-replicated, and a second node
was killed. Writes to two neighbouring ranges then took 15.4 s, until that node was back.

**Wrong guess.** Two neighbours suggested a merge that froze its right half and lost its leader. `MergeFailoverTest`
kills each node at each point of a merge. It passed at once, and is kept.

**Cause.** Worked out from the code, since the run kept no list of replicas, and then reproduced in two tests. A repair
adds the new voter before it removes the dead one. `range merge` cancelled that repair, and then held both ranges for
10 s while it waited for the dead voter. With four voters, one dead, a range can lose nothing more, but `status`
counted three live ones and called it whole. An operator who follows the manual's rolling restart would have met this.

**Fix.** A merge waits for live voters before it takes the ranges. `status` counts how many nodes a range can lose.
Tests: `MembershipTest.aMergeWaitsForARepairAndDoesNotStopIt` and `rangesCountAsUnderReplicatedUntilTheyCanLoseAnotherNode`.

## "Now" waited on frozen nodes

**Seen.** `SF.NOW` took 2.1 s with one node dead and 4.6 s with two frozen, while writes resumed in 1.1 s.

**Cause.** The client tries another node after each timeout, and waits longer each time: 0.7, 1.4, 2.1 s. A failover
outlasts the first, and the next nodes were the frozen ones. Wide scans and route look-ups take the same path.

**Fix.** Such a call ends once its connection falls silent, after about 0.6 s. Test:
`ClientReadTest.aQuestionForAnyNodeLeavesEachFrozenOneInAboutHalfASecond`, which took 2.2 s before.

## Nothing compared replicas

Listing the promises showed that the background comparison had not been built. It is now `ReplicaAudit`.

## Changes to the test itself

- A multi-get was first required to be the state at one timestamp. The client may answer from two equal reads, which
  gives one instant but perhaps no one timestamp. That is what is promised, so the checker accepts it across groups.
  This came from reading the design, before any run failed.
- On separate machines a backup failed during a full disk, saying so, and the recorder called that a failure. It is
  promised behaviour. The checker now accepts that one reason, and only while a disk is full.
