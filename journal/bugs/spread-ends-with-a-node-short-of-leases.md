# A spread ended with a node short of leases

**Found by** CI. After an unrelated change of timing, `ManyRangesTest` with 50 ms of delay left one node of 40 with 4 leases and another with 28.

**How it showed.** `workload split` returned, and the load that followed fell unevenly until balancing had caught up.

**Cause.** A trace showed an even first step. During the last one, which makes most of the splits, the link between the two nodes stalled, and one lost
its ranges' elections to the other. Balancing is held during that step, and the command returned the moment that it ended.

**Wrong guesses.** That one of the latest changes had broken placement: two were reverted, to no effect. That the ranges had stopped counting as new, so that the
node got its leases back only step by step: it was never at its limit.

**Fix.** The command waits for placement to come to rest after the last step too, as it does after the others. Restores do not wait, since any replica can load a range.

**In a mixed cluster** the metadata leader's release decides. No entry changes.

**Test.** `ManyRangesTest.spreadingMakesUpForLeasesThatWereLostInItsLastStep` freezes one node of eight in the last step. Without the wait, that node ends with 0 leases of its 80.
`spreadingLeavesEveryNodeWithAboutItsShare` found the bug. With 40 nodes and a mean of 16, ten seeds at 50 ms left nodes with 4 to 28 leases before.
Sixteen runs at 20, 50 and 60 ms left 15 to 17 after.

**A false return.** Another change of timing made that test fail again, with 2 and 30 leases. A trace showed both nodes at 16 for the last 6 s of the command. The metadata leader heard of
the lost elections within 116 ms *after* it had ended, while the test's call for the status was on its way, and balancing evened them out in 11 s. That network stalls a link for up to 1.5 s,
longer than a lease, at any moment. So the test now lists the nodes in the leader's process as the command ends, with the same bounds.

**Cost.** The command takes longer, by at most 20 s and 40 ms for each node. In the simulator it now takes 16 to 18 s at 20 ms of delay and 31 to 48 s at 50 ms, where
[single runs](../spreading-ranges.md) took 11 and 21 s.
