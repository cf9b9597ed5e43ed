# A repair waits for ever after a further loss

**Open.** **Found by** `repair` seed 121241.

**How it shows.** Three of seven nodes are lost, and node 5 restarts. The repair founds range 16 on node 3, with voters 1, 3 and 5, in
place of the dead range 14. Node 1 is lost 0.2 s later, before range 16 has a leader. Its keys stay unavailable, and `range repair`
keeps waiting for "the ranges to be copied and to serve".

**Cause, as far as it is known.** Range 16 needs node 5's vote. A restarted node votes without a replica only once all its replicas
are past their probation (`Vouching.mayVoteWithoutReplica`). Its replica of range 14 never is, since most of that range's voters are
lost. `Diagnosis.wouldVote` counts the vote all the same, so range 16 passes for alive and is not repaired again.

`RepairLeader.awaitService` should break this circle by retiring the dead replica. It does find that replica dead and at rest, but the
replica stays. Why is not known. Nothing reads the answer to its `RetireReplica` call, so look there first.

**What to do.** Stop the restarted node for good, and run the repair again with that node in `--lost` too. That gives up its other
replicas as well. These were tried in the seed:

| Step | Result |
|---|---|
| Repeat the command, with node 1 in `--lost` | It still waits |
| Restart node 5, or every node | It still waits |
| Stop node 5 for good, and add it to `--lost` | The repair ends, and the seed's checks pass |

**Test.** `RepairSimulationTest.aRepairEndsAfterAFurtherLoss` runs the seed. A change of timing can make the seed pass without fixing the bug.
