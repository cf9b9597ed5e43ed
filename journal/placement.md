# Placement

## The problem

Keep 100,000 ranges replicated, spread over zones and balanced by count and load, while each node shares ranges with
only a few peers, at a cost to the metadata leader that does not grow with the number of ranges.

## Copysets that are read off the directory

Three designs were considered. Only the last was built.

| Design | Why not, by reasoning |
|---|---|
| Move one replica at a time, with a penalty for each new peer | A cluster starts with everything on three nodes, which would use up their peers first and then block every move |
| Windows on a hash ring for each zone | By rank, each join shifts the windows of all later nodes. By hash position, a node after a gap gets far more than its share |
| **Sets in use, plus made-up ones** | |

The voter sets that most ranges use are kept, at most six for a node. Nodes in fewer than three sets get more: if
possible an existing set with one member swapped, so that a range gets there with one copy. Nothing is stored, so a new
leader needs no hand-over. A repair keeps as many members as it can and adds the resulting set to the list, so the other
ranges of that set follow.

## Choosing a move

Count and load are separate rules. A single weight of both would make a hot node shed cold ranges, which helps nothing.
A move for load must leave the target cooler than the source was; a move for count must not make a node warm.

The first score divided the gain by the number of replicas moved, to prefer cheap moves. That was a wrong guess: ranges
left the three founders one replica at a time, and most were copied twice. Scoring by total gain fixed it. Figures are
from `PlannerTest`'s model, in which moves take no time and all ranges start on three nodes.

| Cluster | Copies, gain per replica | Copies, total gain | Replicas on a node, total gain | Most peers |
|---|---|---|---|---|
| 30 nodes, 3,000 ranges | 11,541 | 8,062 | | 7 |
| 60 nodes, 14,000 ranges | 78,406 | 39,814 | 678 to 737 | 8 |
| 999 nodes, 100,000 ranges | 735,857 | 299,064 | 297 to 313 | 8 |

Growth costs more than it should. A 31st node caused 687 copies for a share of about 290, and growing from 3 to 40 nodes
one at a time took 37,376 copies where about 22,000 would do.

The leader looks at ranges with news first, and sweeps the rest at 10,000 a second. Weighing 100,000 settled ranges took
2,419 ms with streams and boxed maps, a quarter of a core at that pace, and 357 ms with arrays and loops.

## Separate groups

Scoring by total gain sends ranges straight from the founders to the emptiest set. Six nodes thus became two groups of three, and nine in
three zones became three, so two nodes took all of a failed one's work. The figure below is the largest part of any node's ranges that it
shares with one other node; an even mix of six gives 40%.

| Nodes, zones | Before | Overlap added to the gain | **Crowded sets last, and swaps** | Copies before | Copies now |
|---|--:|--:|--:|--:|--:|
| 6, 1 | 100% | 74% | 50% | 441 | 557 |
| 6, 3 | 100% | 58% | 54% | 879 | 1,068 |
| 9, 3 | 100% | 73% | 51% | 1,770 | 1,920 |
| 12, 3 | 100% | 72% | 61% | 6,222 | 7,357 |
| 60, 3 | 100% | 78% | 81% | 39,814 | 42,724 |

One sum of counts and overlaps was the first try. It comes to rest by construction, but at uneven counts: 120 to 178 replicas on six nodes.
Now counts alone decide whether a move is made, and overlap only where it goes. Below 16 nodes, a range also swaps one voter of a crowded pair
if the counts stay within their margin, which mixes clusters that were already split. Choosing copysets with no repeated peer gained nothing.
A larger cluster keeps to its copysets, and among 30 nodes without zones some node still shares every range with one peer.

## Splitting by load

A key is proposed from one second's sample and must also divide the next second's, with a quarter on each side. One hot
key fails the first test, and rising keys fail the second; those split only at their end, so that the busy part stays
small enough to move. That doubles the number of busy ranges about every three seconds.

In the simulator, a fresh 60-node cluster offered 20,000 random writes a second, with `range.max-load` at 200, had
replicas on every node after 14 s and leases after 20 s. Until then its one client refused about two writes in five,
because its connections were full. On nine real processes, loading 1,000,000 keys in order took 12 s and left 7 ranges,
as rising keys must; split first to load in parallel.

## On real processes

Five nodes on one busy machine, with 1,250 nearly empty ranges: splitting at 1,250 keys took 3.3 s on three nodes, and
draining about 750 replicas took 3 s. With nine nodes at 10,000 requests a second, a drain, a SIGTERM and a restart
caused no error, and the slowest request took 79 ms.

## What the simulator found

- Two removals, each decided on a stale directory, left a range with two voters. The range's leader now checks the count.
- A merge that moved both ranges to a fixed set of nodes fought the repair of a dead node for an hour. The right range now
  follows the left one, and a move gives up after 10 s without a node that it needs.

## The exact rules in 0.8.0

The manual leaves these details out, since no user acts on them.

The metadata leader decides, in this order:

1. **Repairs.** Each range gets `replication.factor` voters, spread over zones, on nodes that are not draining, dead or
   full. A replica is added before one is removed. The metadata group has five voters from seven nodes on, or with a
   factor of 5.
2. **Splits.** By size, or by load where a key divides the requests and the range carries at least an eighth of an
   average node's load. One hot key or `{tag}` group is never split.
3. **Merges.** Two neighbours merge when each is under 64 MiB, or an eighth of `range.max-size` if that is set, and has stayed under 50 requests a
   second. A boundary made by `range split` stays.
4. **Balance.** Leases and replicas move off hot nodes, and then until the counts are within about 5%. A range that an
   operator has moved is left alone for ten minutes, or until the metadata leader changes.

Balancing gives a node leases only as it shows that it can serve them:

| A node that applies writes | Its leases |
|---|---|
| About as promptly as the others | Grow by half every two seconds. So a node that has just started gets its share over 20 s or more |
| Over twice as slowly, and takes over 25 ms | Do not grow |
| Over three times as slowly, and takes over 25 ms | Shrink, to half of its share at the least. It earns them back over some minutes |

Every move obeys two rules:

- **A range keeps its spread over zones.** It gives up a zone only if its replica there is on a draining, dead or full node,
  and the zone has no other node with room. If the zone has another node that is merely away, a drain waits for that node.
- **A node that is away keeps its replicas** until `replication.dead-after` has passed. Away means down, stopping, out of
  step, cut off from a peer or not yet heard from. There is one exception: if a range has two replicas in one zone and none in
  another, one of the two may move.

So with zones a, b and c, a restart of zone c's only node moves nothing. `range merge` and `range move-lease` do what
they are asked even if that costs a zone, and placement then repairs it.

Each node shares its ranges with only a few peers, however large the cluster is.
