# A node that is short of CPU

The pulse is still the evidence. The rule below has since been replaced by [the judge](who-may-lead.md).

**The problem.** A node that ran for 20 ms in every 200 still sent its heartbeats, so it kept its leases. Balancing took an eighth every five seconds, and never over half.
The cluster's write p99 stayed at 179 ms or more, though the other nodes could have carried all of the load. A dead node would have cost one second.

| Evidence | Verdict |
|---|---|
| How late a node applies entries, as balancing uses | A hot range or plain overload looks the same, and taking all leases then makes things worse. Reasoned |
| Followers time the leader's heartbeats, and stop promising | It changes the rule that leases rest on, and a far node looks slow. Reasoned |
| How late the range or control loop runs its timers | Their own work makes them late too. Reasoned |
| **How late a thread wakes that has nothing else to do** | Chosen. It sees a stopped process, a CPU limit and stolen time, but not a node that is merely busy |

The node judges itself, and then asks its peers by a call. It sheds through the refusal of leases that a stop, a drain and a cut link already use, so no rule of votes or promises changes, and the metadata group is not needed.

| Danger | Rule |
|---|---|
| One long pause | The median of five half-second windows counts |
| All nodes are slow | Two thirds of the nodes that share its ranges must answer, take leases, and have a quarter of its delay at most |
| It is well only because it has no leases | It must be well for ten seconds, and twice as long after each relapse. The ramp then gives leases back in steps |

**The first version** compared the share of late wakings, and handed leases over one by one. At 2,000 operations a second that was enough: the node kept none of 30 leases, and write p99 was 17 ms, as before the fault.
On nodes of one core, at 12,000 a second on an overloaded machine, p99 stayed near a second. The peers' cores were full, so that run does not show the cause. Two things were changed on reasoning. A share cannot pass 100%,
so a busy peer can hide a starved node; mean delays are now compared. And a handover takes several rounds of the slow leader, so it now resigns where the others can elect without it. What each of the two gains alone was not measured.

**Result.** `bench/failures-at-peak --fault node-starved --rate 15000 --keys 100000`, on three nodes of three cores and a busy machine, one run each. Write p99 was 8 to 10 ms before the fault.

| | Each second's write p99, ms |
|---|---|
| 0.6.0 | 184, 578, 856, 1671, 1663, 14, 3277, 1565, 1458, 87, then 12 to 21 |
| With this | 201, 991, 1606, 2245, 3260, 1352, 2163, then 10 to 52 |

**That misses the target of 50 ms within 5 s**, and one run does not show a gain at this load. Release 0.6.0 recovered too, presumably because the backlog made its promises lapse. The gain is at lighter loads, where they never do.
Where the seven seconds go was not traced. The node's first call of this kind loads classes on a tenth of its CPU, and clients wait a second for a busy node before they look for another leader.

**Limits.** A node keeps its leases if only one peer is better off, since every write then waits for a slow node anyway. A node with more load than its share of a core allows, but whose sleeping threads Linux still wakes promptly, is not noticed. Nor is anything until every node is upgraded.
