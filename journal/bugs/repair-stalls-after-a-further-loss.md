# A repair waited for ever after a further loss

**Found by** `repair` seed 121241.

**How it shows.** Three of seven nodes are lost, and node 5 restarts. The repair founds range 16 on node 3, with voters 1, 3 and 5, in
place of the dead range 14. Node 1 is lost 0.2 s later, before range 16 has a leader. Its keys stay unavailable, and `range repair`
keeps waiting for "the ranges to be copied and to serve".

**Cause.** Range 16 needs node 5's vote. A restarted node votes without a replica only once all its replicas
are past their probation (`Vouching.mayVoteWithoutReplica`). Its replica of range 14 never is, since most of that range's voters are
lost. `Diagnosis.wouldVote` counts the vote all the same, so range 16 passes for alive and is not repaired again.

`RepairLeader.awaitService` breaks this circle by retiring the dead replica, but not in a dry run. `RepairDesk` makes only dry runs until every
named node is banned, and bans none unless some keys are dead. So with node 1 added to `--lost`, it never got further.
The first guess, an unread answer to `RetireReplica`, was wrong: a trace showed that the call was never made.

**Fix.** A repair is also needed while a range that a repair founded has no leaseholder, and a dead replica claims its keys
(`Diagnosis.hasObstructedHeir`). Retiring without the ban lost, since the replica counts as dead only if the named nodes never return.
No stored row changes, so an upgraded node that takes the command can also finish a repair that 0.7.0 began.

**Test.** `FurtherLossInRepairTest`. The seed no longer meets the race, but it passes on 0.7.0's code with only this change.

**Cost.** The further node is banned, as the operator asked.
