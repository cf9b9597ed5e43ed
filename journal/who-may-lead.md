# One judge of who may lead

**The problem.** A node could be bad in ways that let its heartbeats through, and then kept its leases for good while `status` said nothing. At 5% loss the cluster's write p99 was 193 ms,
and 6,100 ms if the node sent 100 ms late. Three detectors each knew one fault (`CpuShortage`, `CutLinks`, `LargePackets`), with a call, a rule for "most peers" and a way back of its own.
On 60 machines, [starved nodes were given leases again and again](where-the-time-goes.md). Nothing knew of distance, so a zone at 70 ms took a put's p99 from 21 to 157 ms.

## Who judges

| Option | Verdict |
|---|---|
| The metadata leader | It sees all nodes. But reports come every second or two, it is off the data path by design, and it may be the bad node. Reasoned |
| Followers stop promising to a bad leader | It changes the rule that leases rest on. Reasoned |
| **Each node judges itself, against figures that its peers send with their answers to heartbeats** | Chosen. No call, and nothing for a starved node to wait for |

A report follows the frame, where 0.7.1 does not look, so it needs no finalizing.

## What it goes by

| Symptom | Evidence | Rejected, by reasoning |
|---|---|---|
| Loss | TCP's own count of packets sent again, which each end tells the other | Late heartbeats: at 5% a link has under one a second, too few to decide in five |
| Pauses | Gaps between answers | Round trips: a stopped node sends nothing, and so sees nothing late |
| Distance | The quickest round trip of 1.5 s | TCP's smoothed round trip, which on a one-way link includes delayed acknowledgements |
| CPU | [The pulse](starved-nodes.md), now by its mean delay alone | |
| Large packets | Probes, as before. Their result is one more figure of a link | |
| Clients | The share that [come through a relay](relays.md) | |

| Danger | Rule |
|---|---|
| One pause, or one burst of loss | A node's own figure leaves out the worst second or so |
| Trouble strikes all nodes at once, and one knows first | It compares that figure with peers' figures that leave nothing out |
| One bad peer makes all look bad | A node counts the link that a third of its links beat. On three nodes that is the better one |
| All zones are far apart, but a node has a near neighbour | All nodes work their figures out alike, so they are equal. Comparing a link with the peer's best other link would have convicted every node |
| Most nodes are stripped | Two thirds of the peers must be three times better off, and take leases |
| Too many are bad for that, or one is only half as bad | It is a *suspect*: it keeps its leases, and balancing gives it no more. That is the answer to the run on 60 machines, and has not been tried there |
| It is well only because it has no leases | A probation of 10 s, doubled at each relapse |
| A long probation keeps a second node from giving way | A node that is well ends its probation once too few of its peers are |

## A far node is not a sick one

A node that refuses leases also gets no new replicas. For a zone that is always far, that would have stopped its repairs. So distance, and being outside `placement.lead-zones`, make a node only *reluctant*.
It hands each lease to a better placed voter if there is one, takes replicas, and keeps a lease that an operator moves to it. It also stands in elections at once. Holding it back, as a refusing node is,
would add over a second to a failover whenever its log is the longest. A named zone leads however far it is. One late node of such a zone still gives way, if its peers are near to others of that zone.

The shedder used to walk all replicas at every tick while the node refused leases. A far zone would do that for ever, so it now keeps the set of those that lead.

## Results

`bench/bad-node`: three nodes of three cores in zones 1.5 ms apart, 700 ranges, and 15,000 operations a second with transfers, beside continuous backup and fulls. The load was not set from a measured peak.
Other work shared the machine, so a second without any fault reached 106 ms now and then. Each cell has one figure for each run.

| One node | 0.7.1, write p99 for good | Write p99 back to its usual level after, s | Median p99 before; from 5 s on, ms | Leases back after healing, s |
|---|--:|--:|--:|--:|
| Loses 5% | 193 ms | 3.2, 3.3, 3.3 | 27; 31, 26; 26, 28; 27 | 43, 42, 43 |
| Sends 100 ms late | 6,100 ms | 3.7, 4.8 | 21; 23, 36; 41 | 33, 34 |
| Link down for 0.5 s in every 2.5 | Never under 50 | 6.0, 4.9, 8.8 | 19; 34, 24; 20, 40; 45 | Over 50, over 45, 44 |
| Stopped for as long | The same | 3.6 | 25; 22 | Over 45 |
| Out of the clients' reach | 17,113 errors | 2.1 | 43; 19 | 34 |
| Its zone is 70 ms away | 157 ms for puts | 3.1 | 19; 21 | 34 |

The figures of 0.7.1 are from an earlier study on other cores. None of these had an error. The third run was so crowded that p99 passed a second with no fault. Its unreachable node cost 9 errors, whose kind was not recorded,
and that and its far zone are left out above. In a fourth, p99 was 10 s before the first fault, and thousands of requests failed. The machine was overloaded then, but the cause was not traced.

## What went wrong on the way

- **A threshold singled a node out.** In one seed of the first 400, all links had gaps of about 100 ms, the least that counts as a pause. One node's happened to be over, and its peers' under. Peers now report gaps from 70 ms.
- **A pause came back once more.** After a flapping node had resigned, one later half second had a p99 of 230 ms. We took that for clients' routes to cold ranges, which were mended in bulk only after a late answer.
  Sixteen redirects in a second now do that too (`Successors`), and the spike was not seen again. The cause was not traced.
- **Noise hid a flapping node** until its third pause, in the crowded run. Its figure left its first pause out, while its peers' counted every small gap. Counting the first in that comparison brought the failure above back, in two seeds of about 500. Pauses of 300 ms now count twice on every node instead. Neither change has been timed on real nodes,
  and one of the two seeds still named one node while all were late. On the code of the release, 420 seeds with late nodes did not repeat that. With nodes that became late one after another, the first was named only if it was 1.5 s ahead, and for a few seconds.
- **Links that stalled one by one passed for a node's pauses.** On a simulated network where any frame may be 1.5 s late, a node with few links had two stalls on most of them by chance, and gave its leases away.
  A gap now counts against a node only if half of its other links had it at the same time. On the same network one link stalled for 3.2 s, and that cost one of its ends all leases.
  A link is dialled anew after 2 s, so one more delay was enough. It now counts as broken after 4 s, in place of 3.
- **Overload passed for distance.** In the fourth run, heartbeats queued for 40 ms on one node after another, and each was let off early because the next seemed far. That symptom now serves its whole probation,
  and a peer that is out for it does not count as better off. One node of an overloaded three can still be called far, and that has not been run again.
- **Probations piled up.** A lossy link also pauses, so a later flapping link counted as a relapse, and a healed node waited over a minute. A symptom that is found while the node is out already no longer counts.
- **A starved node seems to lose packets,** 0.6% in one run. Presumably its late acknowledgements draw TCP's probes. It was an outlier anyway, but its warning names a cause too many.

## What stays apart

`SilentPeers` and `Readiness` were counted among the detectors, but decide nothing about leading: one ends the waits of old disks, and the other answers `/readyz`. `LeaseRamp` and `LeaseShare` go by the delay
of applying, which a hot range raises too, so they still move only some leases.

`FullPeers` was made a flag of the report, and put back. A leader then heard of a follower's full disk up to 0.65 s later, and meanwhile logged rows that the follower turned away.
`UndoingTest.alsoOnceItsReserveIsUsedUp` failed with one seed of twenty, against none before.

**Beside 0.7.1.** A peer without a report is taken to be well, so an upgraded node judges itself at once. If all links are slow alike, the first third of the nodes to be upgraded may thus give their leases away until
more have been. On three real nodes that shared full cores, the only upgraded one did so for lack of CPU. So it now asks old peers for that one figure, as they do.
An upgraded node that clients cannot reach needs an upgraded follower to relay them. `OlderPeers` answers the old detectors' calls, so an old node still gives way for the three faults that it knows, and for no other.

**Cost.** About 30 bytes on each answer to a heartbeat, and a byte or two for each peer. Four `getsockopt` calls a second for each link. One more atomic addition for each frame to a peer. Nothing else is on a request's path.

## The exact rules in 0.8.0

The manual leaves these details out, since no user acts on them.

| It | When |
|---|---|
| Is short of CPU | A waking thread waits 2.5 ms for a core, on average |
| Keeps falling silent | Its links have stood still for 0.3 s in the last 12, apart from the longest pause |
| Loses packets | TCP sends over 0.6% of them again. On an idle cluster that takes longer to show |
| Loses large packets | Probes of 16 KiB are lost, and small ones are not. The probes start once a link has stalled |
| Is far from most of its peers | Its quickest round trips take 20 ms. See far zones |
| Cannot be reached by clients | 30% of the Java clients that use it come through another node. Clients of 0.7.1 cannot do that |
| Has a broken link | One link is cut, or loses large packets. Both ends give their leases away, unless either has lost over a third of its links |

But for a broken link, two thirds of its peers, and at least two, must be three times better off and take leases. So a cluster that is slow all over keeps all
its leaders. A node that is only twice as badly off as most, with half of such a figure, keeps its leases and is given no more.

Mend what `status` names. The node takes leases again ten seconds after its figures are normal, and each relapse doubles that, up to five minutes.
Balancing then gives them back in steps.

A Java client that cannot reach a leader goes through one of its followers after about two seconds, with its own rights, until the direct way works again.
Nodes do the same for their Redis clients, and to reach the metadata leader.
