# One machine stays off after a power cut

## The problem

All machines reboot, and one does not return. Its own ranges wait for it or for `node lost`, which is [by design](reboots.md). But nobody had cluster time either, so all other
ranges refused writes too: for eleven minutes at first, and until an operator came once [copies were counted out](bugs/a-copy-and-its-original-keep-two-times.md).
With 60 nodes that is the usual power cut. Release 0.6.0 went on after a second, since one node is no range's majority.

That was wrong only if a node that answers is a copy, and its original serves a range with the silent one. To the nodes that answer, the two cases are the same.
So they can go on only if the other side stops, and it must stop on what it sees by itself.

## Options

Only the last was built.

| The other side stops unless | Verdict |
|---|---|
| Nothing: wall clocks tell how long the outage was | No answer may depend on them |
| It hears a majority of the timeline's clocks | Every minority would stop in seconds, not minutes. And any number of members can be copies: in a large cluster they share no ranges |
| It hears the metadata leader | Puts that group on the data path |
| Some range there has a voter to spare | The loss of one zone in three would stop all writes |
| **Its leases do not all need one and the same node** | Chosen. It stops only groups that really could be that other side |

## Why it is right

Copies are no range's majority, so each lease on the other side needs the one silent node. We call such a node a *hub*. A node is *in company* if the leases of the nodes that it reaches
have no hub. It writes only for 8 s after it last knew that. Usually its first lease shows it, by having a voter to spare. After the loss of a zone it asks its partners every two seconds.
Two more cases count as company, so that sparse clusters lose little:

- The nodes that it reaches are half of the cluster even without the hub. Half of all disks would have to be copies, which the guarantees now exclude in so many words.
- They serve every key. The rebooted side goes on only if it holds some lease.

The rebooted side binds a new timeline, and waits 9.9 s. An answer from a node that is bound by a timeline which the asker does not know gives no company, so the silent node cannot renew it meanwhile.

The new time must also begin above the other side's last stamp, whatever the wall clocks show. That side had its last company from a node that answers here, and every node now saves the time every 15 s.
So unless the wall clocks show an outage of 20 s, the wait is longer by what is missing.

## What it costs

A group that hinges on one node, is under half of the cluster without it, and has lost some range, now stops after 8 s. Before, its writes slowed for six minutes and then stopped.
With replicas spread evenly, the shares of ranges are, by arithmetic:

| Nodes | Freed when one machine stays off | Stopped when only two nodes are left |
|--:|--:|--:|
| 4 | 25% | 50% |
| 5 | 40% | 30% |
| 7 | 57% | 14% |
| 60 | 95% | 0.2% |

Six nodes in three zones have half on each side, if a zone and one more node are lost. An operator can end the first wait with one command, and not the second.
So the rule holds only for timelines of seven members. Smaller clusters, and two or more silent machines, wait as before.

## Tests

The `outage` scenario cuts the power of 7 to 12 nodes. The last one stays off, or runs on with one or two originals.

| Planted error | Seeds that fail |
|---|--:|
| Nodes write without company | 7 of 16 |
| No longer wait for unsaved time | 0 of 32. That part rests on the argument above |
